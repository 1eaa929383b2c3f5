# `node remove` accepted the running node with the last copy of every block

Date: 2027-01-09. Commit: 047a79a. Status: fixed.

**Found by** a model testing the operator's tools.

**Symptom.** Two of five store nodes were lost. The operator removed two running ones, added one, and removed the last while it copied. No step needed `--force`, and most blocks were lost.

**Cause.** Lost nodes counted among the three that must remain. With fewer than three members a repair ends at fewer than three copies, after which the count of a partition's losses began at 1 again.

**Fix.** The removal of a node that is up must leave three that are not lost. A partition's vacancies count as lost copies, in the guard and in the next table.

**Test.** `RemovalOfARunningNodeLeavesThreeThatAreNotLost` and `OnlyRemainingNodeIsNeededUntilANewOneHasItsObjects`.

**Cost.** Beside lost nodes, a small cluster must gain a node before a running one is removed.
