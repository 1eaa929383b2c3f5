# A reconnecting source fenced the destination of its migration

Date: 2027-01-09. Commit: 056a152. Status: fixed.

**Found by** a model testing the gateway with QEMU. Fixed behind a gateway's Unix socket; open for other connections.

**Symptom.** The destination QEMU had started, the source reconnected and wrote, and after the migration every write of the only running VM got `EPERM`.
The documented steps to grow a disk led there, since an idle QEMU reconnects long after `disk reconnect`.

**Cause.** Attachments are ordered by their handshakes, and a write fences all older ones. The reconnection was the newest.

**Fix.** A process's next connection to the export [resumes its attachment](reconnecting-client-escapes-fence.md), also under a later gateway.

**Still open.** A client without a gateway, or on a gateway's TCP port, has no identity. Take two executions on one host. In both, connections 1 and 2 open, 1 writes and ends, 3 opens and writes,
and then 2 writes. In the first, 3 is the reconnected source and 2 its destination, whose write must be applied. In the second, 2 is a stale VM and 3 a new one, so that write must be refused. The nodes receive the
same bytes in both, so they refuse it, which loses nothing. Refusing the write of 3 instead would fail the source, or the new VM.

**Rejected.** A new id at the first write of an attachment that has not written. The destination has read the disk by then, as has a stale VM that booted before
its replacement, and the two send the same requests. The stale VM would overwrite the newer one. A liveness probe does not separate them, since both are connected.

**Tests.** `test_reconnected_source_does_not_fence_the_destination_behind_a_gateway`, `test_source_that_reconnects_to_the_next_gateway_does_not_fence_the_destination`,
`test_process_that_exits_without_reconnecting_is_detached`. Expected to fail: `test_reconnected_direct_source_does_not_fence_the_destination`.

**Cost.** That of the linked fix.

**Fixed** by [attachments](../decisions/attachments.md). The source joins its attachment, which is older than the destination's. Test: `DoesNotFenceTheDestinationOfItsMigration`.
