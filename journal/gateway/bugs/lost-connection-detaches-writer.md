# A restore needed no `--force` after a server had closed a running writer's connection

Date: 2027-01-09. Commit: 8c5d2c2. Status: fixed.

**Found by** a model reviewing the fix of [unforced changes](unforced-change-under-writer.md).

**Symptom.** A QEMU without a gateway lost its connection: its relay restarted, the owner's keepalive expired, or `disk reconnect` closed it on a gateway's TCP port.
`disk restore --in-place` then succeeded, and the VM reconnected and wrote over the restored state.

**Cause.** The owner took every end of a session for the client's own close, unless the disk had closed it. A gateway detached every client that it could not identify by its process.

**Fix.** The NBD server detaches a client without a gateway only after `NBD_CMD_DISC`, or after the client's own FIN or reset, and not after an eviction from the buffer pool.
A channel's stream ends only by an `end_of_output` frame, which a relay sends only for such a close. A gateway applies the same rule to its writers, and detaches none after `disk reconnect`.

**Rejected.** Detaching only on `NBD_CMD_DISC`: every client that just closes its socket would need `--force`.

**Tests.** `test_restore_needs_force_after_the_relay_of_a_writer_ends`, `test_restore_needs_force_after_disk_reconnect_on_tcp`. The timeout was checked by hand with a packet filter; the eviction has no test.

**Cost.** Such a writer needs `--force` until it is fenced, even if it has since reconnected and disconnected without writing. No frame changed. A proxy or a firewall that closes or resets the connection
looks like the client, and a relay of an older release reports a timeout as the client's close.
