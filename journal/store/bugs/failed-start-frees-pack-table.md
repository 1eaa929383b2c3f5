# A failed start freed the pack table under an index job

Date: 2027-01-10. Commit: cd508f4. Status: fixed.

**Found by** ASan in `LocalStoreModelTest.KeepsEveryRootThroughFaults`, in its first run with helper loops.

**Symptom.** A device error failed the start of a store, and a merge on a helper loop then read freed memory. No manifest names the output of such a merge, so it could crash the process but not change stored data.

**Cause.** Index jobs outlive a cancelled caller, and held the pack table by reference. A node cancels them before it destroys a running store, but `LocalStore::open` destroys a store that fails to start at once.

**Fix.** Flushes, merges and sweeps share the ownership of the table, as they do of everything else that they read.

Rejected: waiting for the jobs in `open`, since `StoreNode::open` can also fail after the store is open.

**Test.** The same test, in a `sanitize` build.
