# Repair gave a lost node's data to a full node

Date: 2027-01-10. Commit: 96f85a37. Status: fixed.

**Found** by restoring a weakened test. Other files had filled one of five nodes, and another was removed. Some partitions stayed under-replicated, although three nodes had space.

**Cause.** The table gives each node a share by its configured capacity, and a full node refuses repair.

**Fix.** When nodes only leave or begin to drain, the controller reads which nodes are full, and gives those a partition or a fragment only if no other qualifies. That needs three nodes with space, and no fewer than are full.
A node that joins or returns gets its share whatever is full, since it may still have that data.

**Not built.** Weights that follow the usable bytes. They would also move data off a node that fills later, but on a device that nodes share they would move it back and forth while space is short.

**Tests.** `RepairAvoidsANodeThatOtherFilesHaveFilled` and `RepairOfStripesAvoidsANodeThatOtherFilesHaveFilled`.

A node that fills after the assignment [now loses it](repair-waits-for-full-owner.md). A node that was avoided gets its full share only at the next change of the members.
