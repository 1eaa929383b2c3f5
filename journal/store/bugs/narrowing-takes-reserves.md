# The compaction of stripes used up the reserves

Date: 2027-01-09. Commit: 58d97ac. Status: fixed.

**Found** by a model testing stripes.

**Symptom.** After the loss of one of five nodes, or after `erasure_coding` was switched off, collection raised the usage until trims failed too.

**Cause.** A batch with some garbage counted as freeing space, although its survivors went into a narrower code or into three copies. Large batches also overshot the limit at which a node is full.

**Fix.** The compactor compares the stripes' bytes with those of the survivors in the layout that a put would now choose. A stripe that would grow is copied only to narrow it, and with little headroom one at a time.
Widening now goes on while nodes are full, since it frees space.

**Tests.** `NarrowingLeavesTheReserves`, `CollectionDoesNotReplaceAStripeWithLargerReplicas`.

**Cost.** With `erasure_coding` off, a 3+2 stripe keeps up to 44% of garbage. Below 192 MiB of headroom per node, narrowing is slower. Not measured.
