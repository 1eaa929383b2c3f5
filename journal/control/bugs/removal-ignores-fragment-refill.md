# `node remove` gave up a stopped node while two members restored their fragments

Date: 2027-01-09. Commit: 2699c53. Status: fixed.

**Found by** a model testing the operator's tools.

**Symptom.** With stripes, the devices of two nodes were replaced in turn. Their locators were repaired, and their fragments not yet. A third node was stopped and removed without `--force`, and a fifth to a quarter of the blocks were lost.

**Cause.** Members that had yet to compare a group [did not count against an unresponsive node](removal-during-refill.md), since no comparison ends while it is down. The partitions had counted only the second loss.

**Fix.** A member reports the groups in which it has found fragments of its own missing, until it has restored them, and those count. So do the uncompared groups of a node that [started on an empty directory](../../node/bugs/compaction-onto-empty-directories.md).
A lost node that the table has replaced in a group is protected while enough such members cannot decode what they lack. The scenario's removal is now refused, and the export is exact.

Rejected: counting every member that has not compared, which needs `--force` for one dead node after any restart of two others.

**Test.** `StoppedMemberIsNeededWhileTwoEmptyOnesRestoreTheirFragments` and `ReplacedMemberIsNeededWhileTwoRolledBackOnesRestoreTheirFragments`.

**Cost.** Two optional fields of the report. Nodes of an older release send neither.
A member that has restored everything while another is down counts until that one returns or is lost. Not measured.

## After a restart of the two

**Found by** the model that made the fix above, in the simulator. If both members restarted while the third node was down, the removal was accepted.

**Cause.** A member knew only in memory that it lacked fragments, and with the third node down their stripes look like unfinished ones.

**Fix.** The node publishes those groups with its write mark, and its next process starts with them. A start that reports a loss of unknown extent lists all its groups, in the same write.

Rejected: counting every member that has not compared since its start, or every undecodable stripe. The first needs `--force` for one dead node after any restart of two others, and the second after one crash during a put.

**Test.** `StoppedMemberIsNeededAfterTwoRolledBackOnesHaveRestarted` and `ReplacedMemberIsNeededAfterTwoRolledBackOnesHaveRestartedTwice`.

**Cost.** An optional field of `WriteMarkRecord`, which is written up to once per publish interval during a repair. Not measured. A node that crashes within that interval after its repair counts until it has compared again.
A rollback that leaves the store at its published write mark is not a reported loss, so it counts only once a comparison has found a fragment missing.
