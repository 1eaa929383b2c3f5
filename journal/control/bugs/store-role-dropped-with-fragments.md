# A node dropped the role `store` while it held fragments

Date: 2027-01-09. Commit: 8ab7efa. Status: fixed.

**Found** by a model testing the operator's tools. With stripes, six draining nodes of eleven were restarted without the role as soon as they accepted that. A fifth of the blocks were unreadable at the health `ok`, until the role returned.

**Cause.** The guard read only the node's partitions, which move in seconds. Fragments leave later, and by narrowing only with a collection cycle.

**Fix.** A node without partitions publishes whether any of its stripe groups is pending, in the same record. The guard and `node drain --wait` require that none is. A node that last ran an older release publishes no such field.

**Test.** `NodeKeepsTheRoleUntilItsStripesAreNarrowed`.

**Cost.** An optional field of `InventoryRecord`, and one more etcd write per drain.
