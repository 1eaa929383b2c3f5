# A refusal of the retry timeout can last until QEMU exits

Date: 2027-01-09. Commit: 397fc69. Status: limit.

**Found** by a model testing 85bf1f0, which caused it. Soon after a gateway and its keeper had died, a disk was unplugged, restored and plugged in again, and was refused. The failed node then lost its connection, after which every new node was refused.

**Cause.** A lost connection clears `is_close_deferred`, so the failed fence keeps its group unsettled like any other.

**Fix.** None was built. Keeping the flag would also end the fence of a real writer that has returned to it and failed. Undoing the [timeout](new-node-takes-writer-attachment.md) would let a QEMU overwrite a restore, whereas this bug loses no data.

**Test.** Expected to fail: `test_refusal_during_the_retry_timeout_ends_although_the_failed_node_reconnects`.

**Now intended,** with [attachments](../decisions/attachments.md): a process that has lost a connection may be returning, so it is refused once that attachment is revoked. The refusal comes in the handshake and names `disk unblock`, which ends it. Test: `test_process_opens_a_restored_or_recreated_disk_after_closing_it`.
