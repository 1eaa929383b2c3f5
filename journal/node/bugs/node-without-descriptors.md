# A node without file descriptors blocked its clients' writes

Date: 2027-01-09. Commit: 86b22a7. Status: fixed.

**Found** by a review of the documents, and repeated by a model that recorded clients' requests.

**Symptom.** Once a node was out of descriptors, its writes waited as soon as it needed a new connection to a log node or to etcd.

**Cause.** Accepted connections could take every descriptor, and nothing was kept for the node's own use.

**Fix.** Listeners leave the last eighth of `RLIMIT_NOFILE` to files and outgoing connections. A process also keeps one unconnected socket for each TCP connection that it has opened, up to 256, and uses them
when `socket` fails, for etcd too. They outlast a lowered limit and a full file table of the host, for which a reserve of numbers is useless. One whose connection attempt fails is reused.

**Tests.** `test_idle_connections_leave_descriptors_for_the_files_of_a_node`. `test_node_without_descriptors_acknowledges_writes` and `test_writes_complete_while_descriptors_have_run_out` had been expected to fail.

**Cost.** Three system calls per accepted connection, and up to 256 sockets. Not measured.

**What remains.** Peers wait in the same way as clients until descriptors are free. If the limit is lowered below the descriptors in use, no file can be opened, which includes the certificates for a new connection to etcd.
