# `node remove` gave up a stopped node while two members restored their fragments

**Found by** a model testing the operator's tools.

**Symptom.** With stripes, the devices of two nodes were replaced in turn. Their locators were repaired, and their fragments not yet. A third node was stopped and removed without `--force`, and a fifth to a quarter of the blocks were lost.

**Cause.** Members that had yet to compare a group [did not count against an unresponsive node](bug-removal-during-refill.md), since no comparison ends while it is down. The partitions had counted only the second loss.

**Fix.** A member reports the groups in which it has found fragments of its own missing, until it has restored them, and those count. So do the uncompared groups of a node that [started on an empty directory](bug-compaction-onto-empty-directories.md).
A lost node that the table has replaced in a group is protected while enough such members cannot decode what they lack. The scenario's removal is now refused, and the export is exact.

Rejected: counting every member that has not compared, which needs `--force` for one dead node after any restart of two others.

**Test.** `StoppedMemberIsNeededWhileTwoEmptyOnesRestoreTheirFragments` and `ReplacedMemberIsNeededWhileTwoRolledBackOnesRestoreTheirFragments`.

**Cost.** Two optional fields of the report. Nodes of an older release send neither.
A member that has restored everything while another is down counts until that one returns or is lost. Not measured.

**Still open.** A member that was rolled back, or replaces a removed one, knows only in memory that it lacks fragments. If it restarts while the third node is down, the stripes look like unfinished ones, and the removal is accepted
(`StoppedMemberIsNeededAfterTwoRolledBackOnesHaveRestarted`, expected to fail). Counting every undecodable stripe would ask for `--force` after one crash during a put. What is left to try is a record of such repairs in etcd, like that of empty nodes.
