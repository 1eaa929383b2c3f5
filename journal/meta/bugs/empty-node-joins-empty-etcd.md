# A node without files joined an etcd that had started without its data

Date: 2027-01-09. Commit: f5e0dbb. Status: fixed.

**Found** by a model reviewing the joining of etcd. While every member ran without its data, a node with an empty device and a newly added node started. With the real etcd back, the first exited and the second
waited for ever. The nodes with data recovered by themselves, and the disk was intact.

**Cause.** To a node without files, an empty etcd at a majority of the endpoints looks like that of a new cluster.

**Fix.** Before it joins an etcd that has no node's record, it pings the other configured nodes. A node listens only once it has joined some etcd, so a response proves that the cluster has run, and the node waits.
So no node joins an empty etcd beside running nodes that it reaches, and none of them can count a log copy on it.

**No fix exists** if no other node responds. Empty directories, an empty etcd and silent peers are exactly what the first node of a new cluster sees, with the same configuration.

**Test.** `test_node_with_an_empty_device_does_not_join_an_empty_etcd`.

**Cost.** The first start of a cluster waits up to 2 s for hosts that do not respond.
