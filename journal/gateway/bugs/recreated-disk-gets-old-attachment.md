# A process could not open a new disk with a deleted disk's name

Date: 2027-01-09. Commit: aa15983. Status: limit.

**Found by** a model testing the change that lets a process keep its attachment.

**Symptom.** A process closed a disk while it had no connection. The disk was deleted and created again. Every connection of that process to the name got `EIO`, until it exited.

**Cause.** The resumption failed, and a failed attachment lasted as long as its process.

**Fix.** The attachment of a deleted disk ends when the client closes that connection.

**Why the first connection still fails.** It sends the same handshake, from the same process, as an idle VM that reconnects. That VM would write its old file system's blocks onto the new disk. Its error names that cause and the remedy, which is to close the connection and open the name again.

**Tests.** `test_process_opens_a_recreated_disk_after_closing_the_deleted_one`. `test_refusal_of_a_possible_return_to_a_deleted_disk_names_its_cause`. Expected to fail: `test_first_connection_to_a_recreated_disk_is_not_taken_for_a_reconnection`, which demands the write that those forbid.

**Cost.** A client that closes its connection after an error, and opens the name again, reaches the new disk, as it does without a reconnection.

**Now intended,** with [attachments](../decisions/attachments.md): a process that has lost a connection may be returning, so it is refused once that attachment is revoked. The refusal comes in the handshake and names `disk unblock`, which ends it. Test: `test_process_opens_a_restored_or_recreated_disk_after_closing_it`.
