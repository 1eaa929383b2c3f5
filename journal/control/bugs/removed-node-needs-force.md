# A node that was removed while disconnected made a restore need `--force`

Date: 2027-01-09. Commit: d9d20c9. Status: fixed.

**Found by** a model reading the gateway.

**Symptom.** A QEMU removed its node after `disk reconnect`, without a request in between. A restore needed `--force` until that QEMU exited.

**Cause.** The gateway kept the attachment for a return, and the owner counted it as a writer.

**Fix.** The gateway detaches it once the lost socket has been closed for 20 s, which exceeds QEMU's longest pause between attempts. It keeps the file. An owner resumes a detached attachment unless it is fenced, so a later return still has its fence.

**Tests.** `test_connection_that_is_closed_while_lost_keeps_its_fence_without_force`, `test_process_writes_again_on_an_attachment_that_only_its_fence_has_kept`.

**Cost.** A client that is paused for 20 s between closing its socket and connecting again is fenced by a restore without `--force`. After a return, the disk needs `--force` only from its next write on.
