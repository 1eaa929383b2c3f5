# A writer that closes just as its gateway ends leaves its disk needing `--force` (open)

**Found by** a model reviewing the fix of [lost connections](bug-lost-connection-detaches-writer.md).

**Symptom.** A client on a Unix socket closes within milliseconds of its gateway's exit. The next gateway does not detach it, so a restore needs `--force`. No data is lost.

**Cause.** The keeper sees the client's close before the gateway's, and drops the connection, which it takes to be that gateway's to detach.

**Rejected.** Keeping closed connections for another second. The keeper cannot tell the client's close from one by the gateway, as in `disk reconnect`, so the next gateway would detach a running writer.
A safe fix needs a mark in the replay buffer that says whether a gateway has ended the session, and a way to recognize gateways that do not set it.

**Test.** `test_writer_that_closes_just_before_its_gateway_ends_is_detached`, expected to fail.
