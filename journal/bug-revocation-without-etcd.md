# A revoked grant stayed effective on a node without etcd

**Found by** a model reading the documented limits.

**How it showed.** A node that could not reach etcd kept a revoked client's connections open.

**Cause.** etcd was its only source of grants.

**Fix.** While its poll of etcd fails, a server thread asks a random other server for the grants, which that reads at a current revision.

**Rejected.** Closing connections after a time without etcd stops every VM in an etcd outage, during which nobody can revoke anything. A message from the
revoking node is lost if that node fails or is cut off from the server.

**Remaining.** A node that reaches neither etcd nor a server that does learns nothing. That includes a revocation in the last second before an outage of
etcd. Such a node cannot tell this from an outage without a revocation, in which it must keep serving.
`NoticesARevocationJustBeforeAnOutageOfEtcd` is expected to fail.

**Tests.** `NodeWithoutEtcdLearnsARevocationFromAPeer` in `tests/control`, and `test_revocation_closes_a_connection_on_a_node_without_etcd`.

**Cost.** One request to a peer every few seconds for each thread without etcd.
