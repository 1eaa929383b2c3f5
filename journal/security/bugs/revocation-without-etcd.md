# A revoked grant stayed effective on a node without etcd

Date: 2027-01-09. Commit: 52412f0. Status: fixed.

**Found by** a model reading the documented limits.

**How it showed.** A node that could not reach etcd kept a revoked client's connections open.

**Cause.** etcd was its only source of grants.

**Fix.** While its poll of etcd fails, a server thread asks a random other server for the grants, which that reads at a current revision.

**Rejected.** Closing connections after a time without etcd stops every VM in an etcd outage, during which nobody can revoke anything. A message from the
revoking node is lost if that node fails or is cut off from the server.

**A revocation just before an outage** was confirmed although no server had polled since. The change now waits for 1 s after its commit, which covers two polls, and then reads etcd again. If that fails, so does the command.

**If that command failed,** the grant was gone and its connections stayed open until etcd returned. From 0.5 s after it sends the commit, the revoking node now sends every server a notice, twice a second while the change runs.
It does not wait for the commit's outcome, which etcd may never report. So a server closes the connections on a notice only while its own poll of etcd fails, and forgets the notice after a minute or once it reads a newer grant.

**Remaining.** A node that reaches neither etcd, nor a server that does, nor the revoking node learns nothing. It cannot tell a revocation from an outage without one, in which it must keep serving.
The same holds for a node that is stalled throughout that second.

**Tests.** `NodeWithoutEtcdLearnsARevocationFromAPeer`, `NoticesARevocationJustBeforeAnOutageOfEtcd` and `RevocationSucceedsOnlyIfItsConnectionsClose` in `tests/control`, and `test_revocation_closes_a_connection_on_a_node_without_etcd`.
For the notices: `RevocationWhoseCommandFailedClosesItsConnections`, `NoticeDoesNotCloseTheConnectionsOfALaterGrant` and `test_revocation_closes_a_connection_although_etcd_stops_after_the_commit`.

**Cost.** One request to a peer every few seconds for each thread without etcd. `client revoke` takes 1 s longer, and sends each server about two requests of a new method, which older nodes refuse.
If its commit is never applied, an outage of etcd within the next minute can still close that grant's connections.

This mechanism and its tests have been replaced by [recorded revocations](../decisions/grant-revocation.md).
