# A failed allocation ends a process (open)

**Found by** a model reading the documented limits.

**Symptom.** Under a cap on its memory a node aborts.

**Cause.** Allocation has no error path.

**Fix.** None; the ways in which a client could multiply its memory are closed instead, and [recovered entries are bounded](bug-recovered-entries-outside-bound.md). Linux overcommits, so a host without memory kills a process instead of
failing an allocation, and either is a crash that the cluster tolerates.

**Test.** `test_node_outlasts_a_failed_allocation`, expected to fail.

**Cost.** None.
