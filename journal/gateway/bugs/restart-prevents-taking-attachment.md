# A returned source fences its migration's destination after a gateway's restart (open for a queued write)

Date: 2027-01-09. Commit: cabdfe3. Status: fixed.

**Found** by a model testing [the fix for lost writes of a second writer](second-writer-takes-lower-numbers.md), which caused it; 6a6ba3d fails too. A source's older read-only node returned first and was removed, the gateway restarted, and the source wrote. The destination then got `EPERM`, on 6 of 6 disks. No write was lost.

**Cause.** Each start raises the recorded `last_sent_number`. The kept connection has lower numbers, so it may not take the writer's attachment, and writes on its own, newer one.

**Fix.** The start raises the numbers of such a connection too, which makes it like one that has connected after the start. Recording a number that a start does not raise was rejected: a file that could not be replaced would let lower numbers take the attachment, which loses writes.

**Still open.** A whole write in the replay buffer keeps its number, since only the file says that it was never forwarded, and with a new number it could be applied twice. The gateway starts a write as it arrives, unless the client has left many replies unread.

**Tests.** `test_returned_source_does_not_fence_the_destination_after_a_gateway_restart`, `test_returned_source_that_reads_across_a_restart_does_not_fence_the_destination`, `RaisesTheNumbersOfRequestsThatCannotHaveBeenApplied`.
Expected to fail: `test_returned_source_with_a_queued_write_does_not_fence_the_destination`.

**Cost.** No change of format. Speed was not measured.

**Fixed** by [attachments](../decisions/attachments.md). A connection joins its attachment in the handshake, so no write exchanges one. Test: `test_connections_of_one_process_return_in_any_order`.
