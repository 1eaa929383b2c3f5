# A plaintext cluster swept the store of another cluster

Date: 2027-01-09. Commit: 74ef201. Status: fixed.

**Found** by a model testing the operator's tools. A dead node was never removed, and its host joined another cluster. The first cluster pinged the address, marked its node up, and swept that host's store. After two further losses the other cluster had lost data.

**Cause.** Only the command line checked the cluster id. Pings and collection requests name neither a cluster nor a node. With TLS the authorities differ, so only plaintext clusters were affected.

**Fix.** A node's first request on every RPC connection carries its cluster id. A server of another cluster closes the connection before it reads the next request, so the address counts as down.
The request is pipelined, and an older server fails only that call, so the check holds between upgraded nodes.

**Test.** `test_node_of_another_cluster_is_neither_up_nor_used_by_a_gateway`.

**Cost.** One RPC method, and one small frame per connection.
