# An added node accepted revoked credentials

Date: 2027-01-09. Commit: 52412f0. Status: fixed.

**Found by** a model testing field use.

**How it showed.** After a credential had been revoked on every node, a node from `node add` accepted it, and `cluster renew` extended it.

**Cause.** Each process read only its own `cluster.toml`, and `node add` copies the administrator's.

**Fix.** Each node [adds](replaced-host-revives-credential.md) its names to a list in etcd at its start, and reads all lists at that revision before it opens any port but the control port and the metrics. It then follows them
with a watch and a poll. The admin API checks the list for each request, because the control port accepts connections earlier. The lists of removed nodes stay,
so replacing every node revives no name. `cluster renew` asks the cluster, and warns if it cannot: it must work once the certificates have expired.

**Remaining.** Until a starting node has reached etcd, its metrics port knows only its own list. A gateway or a command verifies servers against its own file.

**Test.** `test_added_node_and_renewal_honour_the_revocations_of_other_nodes`.

**Cost.** One etcd key and one watch for each node. A name that a removed node had revoked cannot be used again.
