# An erasure succeeded although a node had restarted without a device

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the store's devices. A node restarted without a device while packs were rewritten. The erasure succeeded, and the device's return spread the purged blocks to all nodes.

**Cause.** Only the cycles noticed a restart. A later process with other devices, other roles or older tables passed the remaining steps.

**Fix.** The erasure compares the nodes' incarnations at its start and its end, and begins again if one has changed, at most three times.

**Test.** `IsRepeatedIfANodeStartsAfterTheCycles`.

**Cost.** Any restart of a log or store node repeats the whole erasure.
