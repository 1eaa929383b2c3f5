# `node drain --wait` outlived a cancellation, and could end before a repair

Date: 2027-01-09. Commit: eb7a5bf. Status: fixed.

**Found by** a model reading the drain. The first fault was then repeated on the real programs, the second only on the status summary.

**Symptoms.** After another command's `--cancel`, `--wait` polled for ever. And a draining store node that was not in the partition table, because it had returned after `lost_after`
or its device had failed, counted as drained while its objects still awaited repair. `node remove` has a check of its own.

**Causes.** The wait ended only for a node that was drained or lost. The summary took a node without an entry in the store's status for one without objects.

**Fixes.** The wait fails once the node has been in service for eleven polls in a row; a single status can come from a server with an older view. A store node outside the table is
drained only once no partition lacks a copy. Never counting it as drained was rejected, since a node whose store has failed does not rejoin the table.

**Tests.** `test_wait_fails_once_another_command_has_cancelled_the_drain`, `NodeOutsideThePartitionTableIsDrainedOnlyAfterRepair`.

**Cost.** None.
