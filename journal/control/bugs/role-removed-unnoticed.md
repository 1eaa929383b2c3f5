# The health stayed `ok` when a node restarted without the role `log`

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** a model testing the operator's tools.

**Symptom.** Three nodes restarted without the role, one at a time and each at health `ok`. A disk then never opened.

**Cause.** Such a node is up and its start count does not rise, so it passed for an intact holder. It never became lost either, so a recovery could wait for it without end.

**Fix.** A holder without a log address is impaired for the health and the removal guard, and lost for a recovery. Its files stay, so restoring the role restores its batches.

The store had the other half of the mistake: it repaired after such a node, but no longer asked it for objects, so three at once hid data. A node now refuses to start without the role `store` while its inventory lists a partition.

**Tests.** `ExplainsEveryDepartureFromOk`, `RecoveryCountsAMemberWithoutTheLogRoleAsLost`, `test_store_role_can_be_dropped_only_after_a_drain`.

**Cost.** Dropping the role `store` takes a drain first.
