# After the loss of two nodes, a sweep did not end for minutes

Date: 2027-01-10. Commit: 4a67883f. Status: open.

**Found** by a model on 64 rented nodes with 40,000 disks. After two were destroyed, the next sweep had not ended after 190 s, where others took 10 to 15 s, and nothing was freed meanwhile. It may be the cause of KI-95.

**Cause,** from the nodes' stacks and by reading. An unrecoverable fragment, probably of a stripe that was being written, makes every node check all its locators before it sweeps.
It did so in batches of 64 K keys, in hash order. Each batch has some locators of absent fragments in nearly every group, and lists each such group on every node. That computes to 90 batches of 380 groups and 73 requests, on each of 62 nodes.

**Change.** A batch has 1 M keys, as the sweep's check of duplicates has. That is a fifteenth of the listings, for about 150 MB of memory during the check. **The run was not repeated.**

**What remains.** The listings still grow with the product of a node's locators, the groups and the nodes, and the sweep still waits for them.
Keeping the results across batches would end that. But a locator is dropped only if no put has used it since its stripe was listed, so an old result may report a loss, and must not drop anything.

**Test.** `ChecksManyLocatorsTogether`.
