# A client that reconnects escapes its fence

**Found** in the documented limits, and shown with `qemu-io` by a model checking recorded histories. Fixed for `disk reconnect`; open otherwise.

**Symptom.** A forced restore fenced a QEMU without a gateway. After its node's restart, QEMU reconnected and overwrote the restored state.

**Cause.** Every connection is a new attachment, and the newest may write.

**Fix.** Behind a gateway, connections outlast failures, and `disk reconnect` was the way out of a fence. There the process now
[keeps its attachment](bug-migration-destination-is-fenced.md), so a fenced one is refused. A restore under a direct client whose owner has failed
[needs `--force`](bug-unforced-change-under-writer.md).

**Why the rest stays open.** A reconnecting QEMU sends the same bytes as a new one, from the same host and with the same credential. The usual step after a restore is
to start the VM there again, so refusing the fenced address or credential would refuse that. NBD has no request numbers either, so a resent write equals a new one.
Revoking the grant before the restore keeps the old VM out.

**Tests.** `test_fenced_client_stays_fenced_after_disk_reconnect`. Expected to fail: `test_fenced_direct_client_stays_fenced_after_its_node_fails`.

**Cost.** None beyond that of the linked fixes.
