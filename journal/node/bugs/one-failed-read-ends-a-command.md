# One failed request failed `node remove`, and ended the check of `reset-etcd`

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** models that repeated the tests on busy processors, and a model testing recoveries and upgrades.

**How it showed.** `node remove` failed if the cluster's state took over 3 s to read. By reading, a coordinator that exits let `reset-etcd` pass on a working etcd.

**Cause.** Neither repeated its request.

**Fix.** A removal repeats the read for the 20 s that it waits for a fold. The check of `reset-etcd` ends early only if no node responds.
An etcd that stalls for the whole 15 s is still replaced: it cannot be told from a lost one, its data is kept, and the recovery loses nothing.

**Tests.** `RemovalOutlastsSlowReadsOfEtcd` and `test_reset_is_refused_although_a_node_exits_during_the_check`.

**Cost.** Without etcd, a removal fails up to 20 s later.
