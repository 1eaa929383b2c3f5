# A gateway's restart forgets the retry timeout

Date: 2027-01-09. Commit: 397fc69. Status: fixed.

**Found** by a model testing 85bf1f0; earlier commits have no such timeout. A QEMU waited between two attempts to reconnect, and added a read-only node. The gateway restarted, the node was removed, and QEMU then overwrote a forced restore.

**Cause.** The [timeout](new-node-takes-writer-attachment.md) was stored only once it alone kept the fence, which it does not while the added node exists.

**Fix.** The file records that the timeout is running, and a start begins it anew. Storing the deadline was rejected, since attempts also fail while no gateway runs.

**Test.** `test_process_that_waits_to_retry_keeps_its_fence_across_a_restart`.

**Cost.** One field, and two more rewrites of the file per timeout. A restart prolongs the timeout and [its refusals](refusal-outlasts-retry-timeout.md). Speed was not measured.
