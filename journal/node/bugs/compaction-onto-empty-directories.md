# Compaction moved blocks onto three directories that were then discarded

Date: 2027-01-09. Commit: 469b594. Status: fixed.

**Found by** a model testing the fixes for stripes.

**Symptom.** Three of six nodes ran on empty directories. The operator purged the damaged disks, collection ran, and the nodes returned to their own directories, without the interim ones.
Disks that had never been damaged were then unreadable, in 3 of 5 runs after [the fix for undecodable stripes](../../store/bugs/stripes-dropped-with-failure-domains.md).

**Cause.** Collection dropped decodable stripes with garbage. Their live blocks went to new stripes, some with fragments on all three interim directories. So did new writes.
Discarding those directories is a second loss of three stores. An empty directory that is used by mistake looks like a replaced device until the former one returns, and then the interim one may be gone.

**Fix.** A node that finds a store directory empty enters itself in `store/refills` by compare-and-swap, before it publishes its store, and leaves once the store's repair is complete. The health is not `ok` before that.
While two others are listed, the start is refused, until the node has its former directory or the operator creates `confirm_empty`. So one or two devices are still refilled without a command, and a refusal needs three losses without the health `ok` between them.
A directory that is added to a complete set does not count.

Rejected:

- Keeping the old stripes fills a cluster whose three devices were really replaced, and a timeout only postpones the loss.
- Writing only to groups with at most two such nodes does not protect new writes or pages.
- Refusing the return comes after the interim directories may have been deleted, and would block the recovery from a loss.
- Using the removal guard would also keep an empty node down while two others have only crashed.

**Test.** `BlocksThatAreCompactedBesideThreeEmptyDirectoriesOutlastThem`, in which the refused node is now declared lost, `RefillGuardTest` and `test_empty_directories.py`.

**Cost.** A new etcd key and an optional field of the report. Nodes of an older release neither count nor are refused. The third empty node, with all its roles, stays down until the operator acts.
A node that is being refilled asks all stores for their reports every 0.2 to 30 s, which prolongs `degraded` by as much. Not measured.
A node with several directories [keeps a flag](../../store/bugs/refill-guard-misses-interrupted-start.md) until that write to etcd.
Three directories that were confirmed, or refilled in turn, hold the cluster's data like any others, and discarding them together is a loss of three nodes.
