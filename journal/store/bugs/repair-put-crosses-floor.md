# A repair put crossed the floor of the clients' space

Date: 2027-01-10. Commit: 2d95caf6. Status: fixed.

**Found by** a model, when an unrelated change of the schedule made `RepairThatDoesNotFitLeavesSpaceForClients` fail.

**Cause.** That test filled its nodes to 70%, which already left them below the floor, so it passed or failed without any repair. Started above the floor, it failed with 17 of 20 seeds:
a node admitted a batch whenever its headroom was above the floor, whatever the batch's size. On a node of 16 MiB, one batch took up to all of the clients' reserve.

**Fix.** The check counts the bytes of a put of objects. Checking again after the wait for the partitions' admission, which was the first guess, changed no result.

**Tests.** That test now starts at 64%, asserts that every node is above the floor, and passed with 12 of 12 seeds. Two other tests let clients fill three nodes after a repair.
Clients now get more space there, which in `ReturnOfALostNodeFreesTheSurplusCopies` overfilled the cluster with 2 of 12 seeds, so both start at 63% instead of 66%.
