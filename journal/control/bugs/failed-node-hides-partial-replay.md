# A replay whose node failed did not say that it was partial

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing restores and history. 49,152 of 200,000 entries were applied, and the error said only that the change may or may not have taken effect.

**Cause.** The progress existed only in the memory of that node.

**Fix.** Each step records it in its [`ChangeEffect`](retry-applies-change-again.md), from which any node builds the error. That also covers a step whose own outcome was unknown.

**Test.** `ChangeOutcomeTest.ReplayWhoseNodeFailsNamesWhereItStopped`.

**Cost.** It holds from cluster version 4.
