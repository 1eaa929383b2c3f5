# Attached disks waited for etcd on three paths

Date: 2027-01-09. Commit: 7dbea0d. Status: fixed.

**Found by** models testing the log and the clients.

**Symptom.** Without etcd's quorum, each large write took 6 s while one other node was down. A reset of a gateway's connection stalled its disks for 5 s per node, and a gateway's restart until etcd returned.

**Cause.** A fallback store node takes a copy only after recording that in etcd, and each write awaited that anew before it took the log. A resumption read the grant and the owner's thread from etcd, and each node that the gateway asked first waited for etcd too.

**Fix.**

- Without etcd a write's put gets 1 s. After any failed put, the stream's large writes take the log for 10 s.
- A node whose polls of etcd fail refuses a resumption at once, unless one of its threads has the disk.
- A node keeps watching a grant for a minute after its last connection, and throughout an outage. Without etcd it accepts a resumption under such a grant, which only etcd's own reply establishes.
- That reply is the one that authorized the connection. At first a second read was needed, so an outage that began within milliseconds of a connection left its grant unconfirmed, and the gateway's restart still stalled in half of the runs.
- A thread without etcd takes back the pin of a past state whose abandonment it could not commit. A gateway tries each thread.

Rejected: a cache of all grants, which a dead watch would leave stale without a bound.

**Still open.** A node notices an outage after up to 5 s. A disk or past state that was released before the outage needs etcd to be opened again, and a past state resumes only at the node that served it, once that has seen the old connection end.

**Tests.** `LargeWritesTakeTheLogWithoutEtcdAndOneStoreNode`, `GatewayResumesAtItsOwnerAfterAReset`, `HoldingGrantCheckerTest`.
`GatewayResumesAPastStateAfterAReset`, `test_gateway_with_a_client_credential_restarts_without_etcd`.

**Cost.** On a node without etcd, a revoked client can resume until the node has learnt of the revocation from a peer, and the new connection then lasts until the next such check. One more etcd read per granted disk and thread. Not measured.
