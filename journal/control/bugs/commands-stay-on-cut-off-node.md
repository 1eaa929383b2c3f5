# Commands stayed on a node that was cut off

Date: 2027-01-09. Commit: bf38d7e. Status: fixed.

**Found by** a model recording a cluster under partitions.

**How it showed.** One node of five reached the administrator, but neither its peers nor etcd. A fifth of all commands failed, and `cluster status`
sometimes reported `unavailable`.

**Cause.** The client took any node that answered its hello, and took that node's `kUnavailable` for the state of the cluster.

**Fix.** The hello that selects a node makes it read etcd, for at most 500 ms. The client prefers a node that succeeds, and uses another only if none does, so that
the status still works without etcd. A request that fails on a node which has lost etcd meanwhile moves to one that has it.

**Rejected.** Retrying on other nodes alone does not help the status, which succeeds with the cut-off node's view.

**Test.** `CommandsUseANodeThatReachesEtcd` in `tests/sim`.

**Cost.** One etcd read for each request, and up to a second more while etcd is down; not measured. Three optional fields in the hello.
