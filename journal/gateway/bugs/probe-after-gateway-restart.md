# A restarted gateway confirmed a closed client

Date: 2027-01-09. Commit: 1f59eef. Status: fixed.

**Found by** a model testing the gateway.

**Symptom.** On a shared disk behind a gateway's TCP port, a closed connection's write replaced the acknowledged write of a later connection. The gateway had been killed between a probe and the next reply.

**Cause.** The next process counted the bytes that it had sent ahead from zero, and the replay buffer skipped the first as already sent. So the probe sent nothing, and no reset could come.

**Fix.** A resumed session starts at the buffer's count.

**Test.** `test_restarted_gateway_confirms_no_closed_client_with_a_byte_that_it_has_sent`.

**Cost.** A TCP client's connection closes at the fifth probe without a reply, also across restarts. No format changed.
