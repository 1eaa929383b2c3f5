# A client that reconnects escapes its fence

Date: 2027-01-09. Commit: 056a152. Status: fixed.

**Found** in the documented limits, and shown with `qemu-io` by a model checking recorded histories. Fixed on a gateway's Unix socket, and for a direct client that a restore fenced while it was connected; open otherwise.

**Symptom.** A forced restore fenced a QEMU without a gateway. After its node's restart, QEMU reconnected and overwrote the restored state.

**Cause.** Every connection is a new attachment, and the newest may write.

**Fix behind a gateway.** Each attachment of a process on a Unix socket has a [file](../../../docs/formats/gateway.md) with its id, its secret and the process's id and start time. Unless the process
closed the connection itself, its next one resumes that attachment: after `disk reconnect`, an eviction, an invalid request, or the death of both the gateway and its keeper.

**Fix without a gateway.** A restore or replay lists the open direct writers that it fences in the disk's record, in the same transaction. A close by the client removes its entry. While a listed
connection is gone, new direct connections get `EPERM` for writes, with the cause. Another restore, or a write of any other client, voids the list. A restore under a direct client
whose owner has failed [needs `--force`](unforced-change-under-writer.md).

**Why the rest stays open.** Take two executions with one host and credential. In both, connection 1 writes, connection 2 writes and fences it, the node dies, and connection 3 opens and writes.
In the first, 3 belongs to the client of 1; in the second, to the client of 2. Every node receives the same bytes at the same times from the same address, apart from an ephemeral port and TLS randomness. The write must be refused in the first and applied in
the second. Refusing both would fail the running VM at each failure of its node, for as long as any superseded connection was never closed, as after every crash of a hypervisor.
The same holds for a writer whose connection was lost before a forced restore or an accepted loss: starting the VM again, which is the documented next step, sends what its reconnection sends.
A lost connection that the owner still takes for open is like a live one, beside which a new VM must be able to start. A gateway's TCP port knows no more than a node.
NBD has no request numbers, so a resent write equals a new one. Revoking the grant before the restore keeps the old VM out.

**Tests.** `test_fenced_process_stays_fenced_across_gateways`, `test_fenced_direct_client_stays_fenced_after_its_node_fails`, `test_direct_client_writes_after_the_fenced_one_has_closed`.
Expected to fail: `test_superseded_direct_client_stays_fenced_after_its_node_fails`.

**Cost.** If the fenced direct connection is lost before its VM is stopped, or times out because its host is dead, a new direct VM cannot write until the restore is repeated. A process that closes a disk
while no keeper holds its connection, and opens it again, gets the old attachment, and is refused if that was fenced meanwhile. The gateway writes a small file, without a sync, at each attachment and
close. The disk's record has two more optional fields, which an older owner keeps and ignores. Speed was not measured.

**Fixed** by [attachments](../decisions/attachments.md). The return is now refused in the handshake, or joins its attachment. The argument above remains true only for two clients of one TCP origin, which is a documented limit: `test_clients_of_one_tcp_origin_share_an_attachment_after_a_loss`. Tests: `ReturningClientTest`, `test_superseded_direct_client_stays_fenced_after_its_node_fails`.
