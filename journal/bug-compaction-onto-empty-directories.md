# Compaction moves blocks onto three directories that are then discarded (open)

**Found by** a model testing the fixes for stripes.

**Symptom.** Three of six nodes ran on empty directories. The operator purged the damaged disks, collection ran, and the nodes returned to their own directories, without the interim ones.
Disks that had never been damaged were then unreadable, in 3 of 5 runs after [the fix for undecodable stripes](bug-stripes-dropped-with-failure-domains.md).

**Cause.** In those three runs collection dropped only decodable stripes with garbage. Their live blocks went to new stripes, some with fragments on all three interim directories.
Discarding those is a second loss of three stores. The simulator loses the same blocks with a cycle, and none without.

**Why it is open.** An empty directory that is used by mistake looks like a replaced device until the former one returns, and then the interim one may be gone. No fix was built. These were considered:

- Keeping the old stripes fills a cluster whose three devices were really replaced, and a timeout only postpones the loss.
- Writing only to groups with at most two such nodes helps until a few more devices have been replaced. It does not protect new writes or pages.
- Refusing an empty directory until the operator confirms it would work, but ends the automatic refill of replaced devices. This is the fix that is left.

A node [can start with both directories](bug-pack-numbers-of-separate-directories.md), which discards nothing. That was not tried in this scenario.

**Test.** `BlocksThatAreCompactedBesideThreeEmptyDirectoriesOutlastThem`, expected to fail.
