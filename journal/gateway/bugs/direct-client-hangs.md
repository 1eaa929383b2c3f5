# A client without a gateway hangs with its node

Date: 2027-01-09. Commit: 6a45133. Status: limit.

**Found by** a review of the documents, and repeated by a model that recorded clients' requests.

**How it shows.** While its node is paused or cut off, a direct client gets neither a reply nor a closed connection, even after its disk has a new owner.

**Cause.** Only the node can close the connection. A paused process runs no code while its kernel acknowledges the client's packets, and a node that is cut off from the client cannot reach it.

**Not fixed.** NBD has no heartbeat, so only a timeout in the client or a gateway can end the wait. A node that still reaches its client, but no quorum, could close
the connection; but it cannot tell that from an outage of the whole cluster, which clients are promised to outlast.

A watchdog process with copies of the sockets could shut them down while only the node's process is stopped. It was rejected without an attempt. It cannot help when the host is frozen or cut off,
since no packet then leaves it. And a closed connection fails the disk of a client that does not reconnect, which outlasts a pause today. `TCP_USER_TIMEOUT` does not apply, as the kernel acknowledges every packet.

**Test.** `test_direct_client_loses_its_connection_to_a_paused_node`, expected to fail.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `test_direct_client_waits_for_its_paused_node_and_then_reads_nothing_stale` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
