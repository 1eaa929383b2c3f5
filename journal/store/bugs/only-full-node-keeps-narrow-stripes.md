# The only full node stayed full after a lost node had returned

Date: 2027-01-09. Commit: 7c3e4d7. Status: fixed.

**Found** by a model that repeated the scenario of [narrowing on a nearly full cluster](narrowing-takes-reserves.md). It showed in 1 of 5 runs, and later in 1 of 18.

**Symptom.** Five nodes with stripes were 69% full. One was lost, narrowing filled the others, and it returned. One node then stayed full and refused repair, so the health stayed `degraded`.
Every cycle warned that a node was too full for narrowing.

**Cause.** Widening the 2+2 stripes to 3+2 frees the space again, and works while no node or several are full. Once exactly one is left, puts avoid it, which on five nodes means 2+2.
Copying a 2+2 stripe then frees nothing in total, so none was copied. The warning came from 3+2 stripes with about 18% of garbage, and was not the cause.
In the simulator, 3 of the first 20 combinations of seed, usage and garbage threshold ended with exactly one full node.

**Fix.** A stripe that could be widened is also copied if that frees a full member, and takes no space in total or on another full node. The node falls below its limit, and widening resumes.
Letting compaction choose the widest code regardless of full nodes was rejected: it would use up the reserves of a small node.

**Test.** `OnlyFullNodeIsFreedOfNarrowStripesAfterALostNodeReturns`.

**Cost.** Such blocks can be copied twice, first away from the full node and then into the wider code. Not measured.
