# A rolling upgrade waited for a check that needs the upgrade

Date: 2027-01-10. Commit: f62545f. Status: fixed.

**Found by** `test_running_clients_keep_their_fences`, in one of about 20 runs. After the upgrade of the third node, the controller, the health was not `ok` for 240 s. That run's reason was not recorded.
Upgrading the controller and two other nodes at once showed such a stall, with "objects of 410 partitions may be lost, and await a check of references".

**Cause.** Each store's first start counts as a loss, and three losses without a recorded repair between them make a partition suspect. The status reads live reports, while the controller reads the published ones.
So an operator who waits for `ok` can probably still restart the next node before the repair is recorded.
A controller of this release runs no collection cycle before cluster version 3, that version waits for the remaining nodes, and their upgrade waits for `ok`.

**Fix.** While a node of the previous release remains, the pending check is a wait reason that leaves the health `ok`. The check only names damaged disks, and restores no copy. Missing copies and known damage still make the health `degraded`,
and so does the pending check after the last node's upgrade. Running the check earlier would need the previous release's collection protocol.

**What remains.** A node of the previous release can still report `degraded`. Each command asks a random node, so the documented loop ends.

**Test.** `PendingReferenceCheckDoesNotBlockARollingUpgrade`.
