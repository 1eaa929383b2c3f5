# The server's own close of a fenced direct reader blocked new direct writers

Date: 2027-01-09. Commit: c2b90e2. Status: fixed.

**Found by** a model testing the fence of direct readers on real processes. **Fixed for `disk move`; open for a revocation or a drain.**

**Symptom.** A reader without a gateway was open during an unforced restore. `disk move` or `client revoke` closed its connection. New clients without a gateway then got `EPERM` for their writes.

**Cause.** Only the client's own close shows that it will not return. After any other, each new direct connection [may be its reconnection](direct-reader-escapes-fence.md).

**Fix.** `disk move` is refused while such a connection is open, and names its peer.

**Rejected.**

- Dropping the entry when the server closes: QEMU reconnects after an orderly close as after a failure, and a revoked client can be granted the disk again. It would then overwrite the restore.
- Not listing a connection that has never written: a guest that has only read has cached the former state, and an NBD client does not declare that it is read-only.
- Refusing a revocation, or delaying a drain, for as long as the client runs.

**Remaining.** Recording the fenced client's credential name would admit other clients. Relays do not pass that name to the owner, so it needs a change of the protocol and the record, which was not attempted.

**Tests.** `test_move_does_not_close_a_fenced_direct_connection`. Expected to fail: `test_other_direct_client_writes_after_a_fenced_reader_is_revoked`.

**Cost.** The move waits for the operator to stop that client, or for the disk's next write. No format or protocol changed.

**Fixed** by [attachments](../decisions/attachments.md). A lost connection blocks only its own origin. Test: `test_other_direct_client_writes_after_a_fenced_reader_is_revoked`.
