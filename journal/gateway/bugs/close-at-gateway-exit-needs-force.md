# A client that closed as its gateway ended was never detached

Date: 2027-01-09. Commit: 80d4701. Status: fixed.

**Found by** a model reviewing the fix of [lost connections](lost-connection-detaches-writer.md).

**Symptom.** A client on a Unix socket closes within milliseconds of its gateway's exit. The next gateway does not detach it, so a restore needs `--force`. No data is lost.
Likewise a past state stayed pinned if it was closed more than 10 s before the next gateway started, or if the keeper died too.

**Cause.** The keeper sees the client's close before the gateway's, and drops the connection, which it takes to be that gateway's to detach.

**Fix.** The replay buffer says whether the gateway has ended the session. The keeper holds a closed connection until it has, and the next gateway detaches only one whose session was open. For what the keeper drops,
the next gateway has the [attachment's file](../../../docs/formats/gateway.md): it detaches a past state at once, and a writer once its process has exited.

**Rejected.** Keeping closed connections for another second. The keeper could not tell the client's close from one by the gateway, as in `disk reconnect`, so the next gateway would detach a running writer.

**Tests.** `test_writer_that_closes_just_before_its_gateway_ends_is_detached`, `test_past_state_that_is_closed_during_a_long_gateway_outage_is_unpinned`.

**Cost.** One byte in the replay buffer's header. A keeper of an older release behaves as before until it ends. A gateway that never returns, or returns after a reboot, still leaves its pins.
