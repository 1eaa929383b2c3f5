# A fenced QEMU hung after `disk reconnect`

Date: 2027-01-09. Commit: 8c5d2c2. Status: fixed.

**Found by** a model reviewing the fix of [reconnecting clients](reconnecting-client-escapes-fence.md), which caused it.

**Symptom.** After `disk reconnect` and a forced restore, a write got no reply and QEMU ignored SIGTERM.

**Cause.** The gateway refused the handshake of the fenced process. QEMU repeats a handshake until `reconnect-delay` ends.

**Fix.** The gateway accepts the handshake with an attachment that has already failed, so every request gets the error, as on the former connection.

**Test.** `test_fenced_client_reconnects_and_its_requests_fail`.

**Cost.** None.
