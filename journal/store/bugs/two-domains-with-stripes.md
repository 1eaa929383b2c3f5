# The guarantees said that five failure domains survive the loss of two, which wide stripes do not

Date: 2027-01-10. Commit: c9a4ca6. Status: limit.

**Found** by a model testing writes. Ten nodes in five racks lost about 40% of their blocks with two racks.

**Cause.** A domain may hold as many fragments as the code has parity. The same documents promised 8+3 from 13 nodes, and eleven fragments in five domains put five into some two.

**The bound.** Whatever survives any two of D domains stores at least D/(D−2) times the data: 1.67 times in five, against 1.375 for 8+3. An earlier version of this entry said "nearly as much as three copies", which was wrong.

**The attempt.** Commit e8171e9e allows one fragment per domain from five domains on, and chooses the widest code that fits. With it, the finder's script lost none of 256 sampled blocks.
The table has the data that the real assignment's groups hold once the first node is full, in nodes' capacities.

| nodes in each domain | code | holds | attempt's code | holds | stripes rewritten |
|---|---|---|---|---|---|
| 5 × 2 | 6+2 | 7.5 | 3+2 | 6.0 | all, at the upgrade |
| 5 × 8 | 8+3 | 29.1 | 3+2 | 24.0 | the same |
| 6 × 8 | 8+3 | 34.9 | 4+2 | 32.0 | the same |
| 7 × 8 | 8+3 | 40.7 | 5+2 | 40.0 | the same |
| 8 × 8 | 8+3 | 46.5 | 6+2 | 48.0 | the same |
| 9 × 8 | 8+3 | 52.4 | 6+3 | 48.0 | the same |
| 16, 16, 16, 8, 8 | 8+3 | 32.0 | 3+2 | 24.0 | the same |
| 4 × 16, then a fifth domain of 16 | 8+3 | 46.5, then 52.5 | 8+3, then 3+2 | 46.5, then 48.0 | all |
| 4 × 16, then the first node of a fifth | 8+3 | 46.5, then 8.0 | 8+3, then 3+2 | 46.5, then 3.0 | all |
| 6 × 8, then one domain is lost | 8+3 | 34.9, then 29.1 | 4+2, then 3+2 | 32.0, then 24.0 | all, during the outage |

**Why it was undone.** Every cluster of five racks would need 21 to 33% more devices, with no way to decline, and an upgrade would rewrite its whole store. One that is over 82% full could never finish that.
The loss of one of six to nine racks would start such a rewrite on the remaining ones. Up to eight domains, large clusters would also trade the third parity fragment, which protects against three failed nodes, for a rarer fault.
6+4 and 8+4 would keep that, but not lower the bound. Whoever needs two of five domains has three copies.

**What was free, and is fixed.** A code survives two domains if there are as many as it has fragments, or one fewer with three parity fragments. But a table moved only one member per group, so a grown cluster did not get there:
after growing node by node from 5 to 12 domains, 31 of the 66 pairs still lost stripes. The assignment now moves every member that it must, also in a table that an earlier release has left, and 0 pairs do. No code changes.

**Tests.** `GroupsSurviveTwoDomainsOnceThereAreEnoughForTheirCode`. `CopiesSurviveAnyTwoOfFiveDomainsAndStripesOnlyOne` stops every domain and every pair of ten nodes.

**Cost.** Such a cluster moves some fragments once, after its upgrade. The health is `ok` meanwhile.
