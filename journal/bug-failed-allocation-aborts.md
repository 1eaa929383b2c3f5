# A failed allocation ends a process, and recovered entries are outside the bound (open)

**Found by** a model reading the documented limits.

**Symptom.** Under a cap on its memory a node aborts. A thread that takes over disks holds their recovered entries beside a whole backlog of its own.

**Cause.** Allocation has no error path. Admission counts only the stream's own entries.

**Fix.** None; the ways in which a client could multiply its memory are closed instead. Linux overcommits, so a host without memory kills a process instead of
failing an allocation, and either is a crash that the cluster tolerates. Recovered entries are acknowledged, so a takeover cannot refuse their headers, and they
are at most what their former streams were allowed. Two designs for the payloads were considered and not built. Reads that wait for the fold would hang while
etcd is down or the cluster is full. Reads that keep no payload would fetch up to 32 MiB each. Counting them in admission would pause writers after a takeover,
and still not bound several streams' entries.

**Test.** `test_node_outlasts_a_failed_allocation` and `RecoveredPayloadsTest.CountAgainstTheBoundOnUnfoldedBytes`, both expected to fail.

**Cost.** None.
