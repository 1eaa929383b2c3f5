# An added node shortened the history of new disks, and permitted purges

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model that followed the documents as an operator.

**How it showed.** After `retention` was raised on every node, `node add` copied the former value from the administrator's file. 5 of 40 new disks lost their history early, and 5 purges passed against `allow_purge = false`.

**Cause.** The node that received a command used its own keys, and the controller its own `lost_after` and `erasure_coding`. Nothing compared them.

**Fix.** Each server publishes these four keys, all act on one combination, and the status warns of a difference. `node add` takes the values from the cluster.
The layout follows the majority, since either value has a cost, and one added node should change nothing. Only servers that are up count for `lost_after`, so that it can be lowered for a node that has already failed.

**Tests.** `NodeSettingsTest` and `test_added_node_gets_the_settings_of_the_running_nodes`.

**Cost.** One more read of etcd for each request that creates, restores or purges disks, and for each status. A shorter retention and `allow_purge` take effect only once every server that is not lost has them. `gc_interval` and `recompression_age` still follow the controller.
