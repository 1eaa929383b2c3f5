# With failure domains, collection dropped undecodable stripes that had live blocks

Date: 2027-01-09. Commit: 469b594. Status: fixed.

**Found by** a model testing the fix for [returned fragments](returned-fragments-stay.md), which caused it.

**Symptom.** Three of eight nodes, in two of three failure domains, ran on empty directories. The operator purged the damaged disks, collection ran, and the nodes returned to their own directories.
About half of the disks that had never been damaged were then unreadable, in 4 of 4 runs.

**Cause.** Collection copied the readable blocks of an undecodable stripe, partly onto the empty directories, and kept the stripe only if one partition had lost three copies.
A partition has one owner in each domain, so that count stayed at two. A later loss or a change of the group could reset it too.

**Fix.** Such a stripe is dropped only if the published inventories show that fewer than three nodes have ever lost data. A node publishes a loss before it serves from another directory, so at most two can then be on a wrong one, and the new copies outlast them.
The stripe stays if etcd does not answer. One that looks unfinished is treated alike once as many nodes as it has members have lost data. The scenario then lost nothing in 3 of 3 runs.

Rejected: counting only the losses since the stripe was written. Stripes are dated by clocks and losses by table versions, and a group's version also changes after a loss.

**Test.** `UndecodableStripeIsKeptBesideEmptyNodesOfTwoFailureDomains`, which runs whole cycles with their own proof.

**Cost.** One listing of the inventories in etcd for each page of stripes that has an undecodable one. A damaged copy counts as a loss, and so does the upgrade from 0.1.0.
Once three nodes have had one, the fragments that a lost node brings back stay while they have live blocks, and can keep that node full again (`ReturnedFragmentIsCollectedAfterThreeReplacedDevices`, expected to fail).
After more, unfinished stripes can stay too. Not measured.

**Fixed since.** The [redundancy ledger](../decisions/redundancy-ledger.md) replaces the count of nodes that have ever lost data: the stripe stays only while some partition or group is suspect, or awaits a node. `ReturnedFragmentIsCollectedAfterThreeReplacedDevices` passes.
