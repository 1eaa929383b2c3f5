# A node without files joins an etcd that has started without its data (open)

**Found** by a model reviewing the joining of etcd. While every member ran without its data, a node with an empty device and a newly added node started. With the real etcd back, the first exited and the second
waited for ever. The nodes with data recovered by themselves, and the disk was intact.

**Cause.** To a node without files, an empty etcd at a majority of the endpoints looks like that of a new cluster (`may_be_first_node`).

**No fix was attempted.** The node needs to learn from its configuration or its peers that the cluster has run. A mark from `node add` would not cover an original node with a replaced device.
Emptying the directories of both nodes again brought them up, with the disk intact. Not checked: whether running nodes count log copies on a node that uses the empty etcd.

**Test.** `test_node_with_an_empty_device_does_not_join_an_empty_etcd`, expected to fail.
