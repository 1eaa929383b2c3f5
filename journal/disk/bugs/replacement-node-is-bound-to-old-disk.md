# A replacement node is bound to the disk of an earlier reconnection

Date: 2027-01-09. Commit: 957c0d5. Status: limit.

**Found** by a model testing 7e24946, which caused it. A QEMU had reconnected once. Later its disk was deleted and created again, and a node that it added before removing the old one got `EIO`. Removing the old node first works.

**Cause.** `was_resumed` is never cleared, so each later connection of the process is bound to the old disk's id.

**Fix.** The flag is gone. Later connections are bound only [while one of them may be a return](../../gateway/bugs/late-node-escapes-fence.md), which ends when the returned connection writes.
If it has only read, it may itself be a new node, and the next connection the old VM. That refusal stays, and the NBD page gives the remedy: remove the old node first.

**Tests.** `test_new_connection_opens_a_disk_that_was_recreated_after_a_reconnection`, which now closes its lost socket as QEMU does; with it open, the third connection could be the first one's return.
`test_replacement_of_a_return_that_has_only_read_writes_once_that_is_closed`. Expected to fail: `test_replacement_of_a_return_that_has_only_read_writes`.

**Cost.** None.

**Now intended,** with [attachments](../../gateway/decisions/attachments.md): a process that has lost a connection may be returning, so it is refused once that attachment is revoked. The refusal comes in the handshake and names `disk unblock`, which ends it. Test: `test_process_opens_a_restored_or_recreated_disk_after_closing_it`.
