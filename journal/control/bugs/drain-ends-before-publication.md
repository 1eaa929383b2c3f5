# A drain was complete before etcd knew

Date: 2027-01-09. Commit: 06b3c36. Status: fixed.

**Found by** one failure of `test_store_role_can_be_dropped_only_after_a_drain`.

**Symptom.** After `node drain --wait`, a node that was restarted at once without the store role refused to start, because it still held partitions.

**Cause.** The status took the inventory from the node's report, and the start from etcd, which the node updates later.

**Fix.** A node counts as drained only once its inventory in etcd is empty too.

**Test.** `DrainIsIncompleteUntilEtcdHasTheEmptyInventory`.

**Cost.** A drain ends up to one publication later.
