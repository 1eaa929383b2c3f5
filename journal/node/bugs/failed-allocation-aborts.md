# A failed allocation ends a process

Date: 2027-01-09. Commit: c6ca464. Status: limit.

**Found by** a model reading the documented limits.

**Symptom.** Under a cap on its memory a node aborts.

**Cause.** Allocation has no error path.

**Fix.** None; the ways in which a client could multiply its memory are closed instead, and [recovered entries are bounded](../../disk/bugs/recovered-entries-outside-bound.md). Linux overcommits, so a host without memory kills a process instead of
failing an allocation, and either is a crash that the cluster tolerates.

**Why no fix removes it.** Every coroutine call allocates, including those that would send an error or free a backlog by folding it. So a thread that waits for memory may wait for itself, and its clients then hang instead of failing over.
A reserve only moves the limit. Refusing just the receive buffers would pass the present test, but the copy into the log and the fold allocate as much again. That was argued, not built.

**Test.** `test_node_outlasts_a_failed_allocation`, expected to fail.

**Cost.** None.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `test_node_that_cannot_allocate_exits_and_loses_no_acknowledged_write` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
