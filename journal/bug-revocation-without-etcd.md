# A revoked grant stayed effective on a node without etcd

**Found by** a model reading the documented limits.

**How it showed.** A node that could not reach etcd kept a revoked client's connections open.

**Cause.** etcd was its only source of grants.

**Fix.** While its poll of etcd fails, a server thread asks a random other server for the grants, which that reads at a current revision.

**Rejected.** Closing connections after a time without etcd stops every VM in an etcd outage, during which nobody can revoke anything. A message from the
revoking node is lost if that node fails or is cut off from the server.

**A revocation just before an outage** was confirmed although no server had polled since. The change now waits for 1 s after its commit, which covers two polls, and then reads etcd again. If that fails, so does the command.

**Remaining.** A node that reaches neither etcd nor a server that does learns nothing. It cannot tell a revocation from an outage without one, in which it must keep serving.
The same holds for a node that is stalled throughout that second.

**Tests.** `NodeWithoutEtcdLearnsARevocationFromAPeer`, `NoticesARevocationJustBeforeAnOutageOfEtcd` and `RevocationSucceedsOnlyIfItsConnectionsClose` in `tests/control`, and `test_revocation_closes_a_connection_on_a_node_without_etcd`.
Expected to fail: `RevocationWhoseCommandFailedClosesItsConnections`.

**Cost.** One request to a peer every few seconds for each thread without etcd. `client revoke` takes 1 s longer.
