# A plaintext gateway served the disks of another cluster

Date: 2027-01-09. Commit: 74ef201. Status: fixed.

**Found** by two models, testing clients and the operator's tools. With a reused address in its configuration or in `known-servers`, a gateway read and wrote another cluster's disk of the same name, or failed a running client with `EIO`.

**Cause.** The gateway adopted any seed's list of servers, and nothing in the NBD extension named the cluster.

**Fix.** Gateways, relays, imports and exports send their cluster id in a new option, and treat a node of another cluster as unreachable. An older node does not know the option, and is accepted.

**Test.** `test_node_of_another_cluster_is_neither_up_nor_used_by_a_gateway`.

**Cost.** One NBD option, and one round trip per TCP connection. A gateway's disks share those connections.
