# `node remove` missed a loss that was published during an update of the table

Date: 2027-01-09. Commit: 2699c53. Status: fixed.

**Found by** `RemovalDuringTheRefillOfTwoNodesLosesNothing`, after a model's change had moved two starts apart by one commit.

**Symptom.** Two nodes started empty, the removal of a third was accepted, and blocks were lost.

**Cause.** The controller read the inventories after the first node's report, and committed after the second's. That table made all holders repeat their copying, which repairs both losses, but its `lost_copy_count` was 1.

**Fix.** The guard and the next update also count the members whose loss some holder has not repaired since.

**Test.** That one, and `LossThatIsPublishedDuringAnUpdateOfTheTableCounts`.

**Cost.** One more version of the table after such a race. Not measured.
