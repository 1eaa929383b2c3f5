# Requests before a disconnect were dropped if the gateway restarted

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing the gateway with libnbd.

**Symptom.** A client queued eight writes and `NBD_CMD_DISC` while the gateway was down. It got `ECONNRESET`, and none was applied.

**Cause.** libnbd ends its output after the disconnect, and the keeper dropped a half-closed socket.

**Fix.** The keeper drops a connection when both directions have ended. TCP does not show that of a closed client, so it drops half-closed ones too once it has
had no gateway for 10 s.

**Test.** `test_gateway_disconnect.py`.

**Cost.** For 10 s, the next gateway also gets the pending requests of a TCP client that has closed, as a paused gateway would. A running keeper of an older
release keeps the bug until it ends.
