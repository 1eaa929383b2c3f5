# A reconnecting source fenced the destination of its migration

**Found by** a model testing the gateway with QEMU. Fixed behind a gateway's Unix socket; open for other connections.

**Symptom.** The destination QEMU had started, the source reconnected and wrote, and after the migration every write of the only running VM got `EPERM`.
The documented steps to grow a disk led there, since an idle QEMU reconnects long after `disk reconnect`.

**Cause.** Attachments are ordered by their handshakes, and a write fences all older ones. The reconnection was the newest.

**Fix.** A gateway remembers the attachment of each connection that it closes for `disk reconnect`, under the peer's process id. That process's next connection
to the export resumes it, and continues its request numbers.

**Still open.** A client without a gateway, or on a gateway's TCP port, has no identity. A gateway also forgets the process when it restarts before the reconnection,
and does not remember one whose connection it closed for another reason, such as a stalled transfer.

**Rejected.** A new id at the first write of an attachment that has not written. The destination has read the disk by then, as has a stale VM that booted before
its replacement, and the two send the same requests. The stale VM would overwrite the newer one. A liveness probe does not separate them, since both are connected.

**Tests.** `test_reconnected_source_does_not_fence_the_destination_behind_a_gateway`. Expected to fail: `test_reconnected_direct_source_does_not_fence_the_destination`.

**Cost.** If the process exits without reconnecting, its attachment counts as a writer, so the next in-place restore or deletion needs `--force`. A process that
reuses its id gets that attachment, and is refused if it is fenced. No format changed.
