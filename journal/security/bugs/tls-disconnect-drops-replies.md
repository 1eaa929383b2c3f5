# Over TLS, replies before a disconnect were lost

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing the runtime with libnbd.

**Symptom.** In 74 of 300 connections, reads before `NBD_CMD_DISC` got no reply.

**Cause.** The node closed its socket once the kernel had the replies. The client's `close_notify` then provoked a reset, which discards the send queue.

**Fix.** An owner, after releasing the attachment, and a relay discard input until it ends, for at most 10 s.

**Test.** `test_late_input_after_disconnect_loses_no_reply`.

**Cost.** A client that does not close holds its connection 10 s longer.
