# With unequal capacities, acknowledged writes did not fit

Date: 2027-01-09. Commit: 58d97ac. Status: fixed.

**Found** by two models, testing the store and stripes.

**Symptom.** With one large node and four small ones, 6 to 127 MiB stayed unfolded on the full cluster, and restores and exports failed.

**Cause.** The bound on unfolded data followed a moving mean of all responses, which the large node dominated, although each block needs three nodes.

**Fix.** Each client keeps the latest headroom of up to 16 nodes, and caps each at the third largest. A draining or refusing node counts as zero ([one exception](draining-node-throttles-writes.md)). Polls ask the members in turn.
The bound also shrinks if there are more disk servers than store nodes.

**Tests.** `OneLargeNodeDoesNotRaiseTheEstimatedHeadroom`.

**Cost.** An idle stream sends up to two polls per second instead of one in two seconds. Each response updates the 16 samples. Not measured.
