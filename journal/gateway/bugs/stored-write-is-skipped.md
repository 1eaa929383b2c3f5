# A write that is stored across a gateway's restart is acknowledged and lost

Date: 2027-01-09. Commit: 397fc69. Status: fixed.

**Found** by a model testing 85bf1f0. A process had two returned connections. The gateway restarted while it held part of a write of one. The other connection wrote and closed, and the first write was then acknowledged but not applied, on 4 of 4 disks.

**Cause.** A first write may [take the writer's attachment](second-writer-takes-lower-numbers.md) if that has no higher number than the connection's `last_sent`. After a start, `last_sent` includes the stored requests, and so that write itself. The owner skipped it as a repetition.
[Raising the numbers at a start](restart-prevents-taking-attachment.md) added this route, through a new connection. With two kept connections, earlier commits lose a partial or queued write too.

**Fix.** The writer's number must also be below that of the connection's oldest stored request, which bounds all that it can still send. Undoing the raise was rejected, since it leaves the older route.

**Test.** `test_write_that_is_stored_across_a_restart_is_applied_after_another_writer`.

**Cost.** Such a write uses its own attachment, which can fence a migration's destination. Speed was not measured.
