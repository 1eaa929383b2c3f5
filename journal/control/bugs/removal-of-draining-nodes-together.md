# Removing three draining nodes in a loop lost their fragments

Date: 2027-01-09. Commit: 047a79a. Status: fixed.

**Found by** a model testing the operator's tools.

**Symptom.** With stripes, three nodes were drained without `--wait`. Once their partitions had left, three `node remove` commands succeeded within 1.2 s at the health `ok`, and a ninth of the blocks were lost.

**Cause.** The guard counted the members of a group and the candidate. A former holder that had just been removed was neither, and the member that awaited its fragments counted as intact until it saw the next table.

**Fix.** Each unusable node outside the group counts, up to the number of members that await fragments. Such a member counts by itself while its report predates the table.

**Test.** `ThirdRunningFormerHolderIsNeededAfterTheRemovalOfTwo`.

**Cost.** While a group has work left and two nodes are down, its holders cannot be removed without `--force`, even if those two never were in it. Not measured.
