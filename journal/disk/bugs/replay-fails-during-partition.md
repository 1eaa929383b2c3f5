# A replay failed with `not_found` during a partition

Date: 2027-01-09. Commit: 1477b96. Status: fixed.

**Found** by a model checking recorded histories, which saw it once, in a partition of 4 s.

**Symptom.** `disk replay` reported a missing object, although no data was lost.

**Cause.** `ObjectStore::retain` returns `kNotFound` also while an object's holders are unreachable, so that a fold can redo its work. A replay passed that code to its sender,
and so did a restore or replay that had to renew its objects because a cycle had begun.

**Fix.** Nothing has been committed at that point, so the owner returns `kAborted`, and the sender repeats the request for 30 s. Changing the code in the store was rejected, since folds rely on it.

**Test.** `ReplayTest.WaitsForBlocksWhoseNodesAreUnreachable`, which got `NOT_FOUND` without the fix. The renewal has no test.

**Cost.** The replay of a block that is really lost fails after 30 s instead of at once, as `unavailable` with the message `no store node has hash`.
