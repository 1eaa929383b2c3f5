# A budget of garbage for the whole store

Date: 2027-01-10. Commit: 4ead6564. Status: current.

**Problem.** Thirteen machines sustained a third of the rate that they reached between cycles. [Every stripe with a third of garbage](garbage-or-copies.md) was copied, 1.5 blocks per written one, although most survivors died within seconds.
That threshold bounds the garbage against the disks' *current* data. History has no garbage until it expires, so a store that is mostly history copied a lot to keep far less garbage than was allowed.

## The model

A fluid model with 24 stripes per cycle, each estimated from 128 blocks. A block is overwritten after an exponential time, and dies one retention R later. Cells are copies per written block, and mean garbage per live byte, including what awaits the next cycle.
A budget B copies the stripes with the highest score until the garbage is B times the live bytes, and no stripe below its floor.

| mean lifetimes, in R | the load at 7,000/s: 0.56 | at 21,000/s: 0.19 | uniform, no history | uniform, 2.5 | five classes, 0 to 30 | four classes, 0 to 12 |
|---|---|---|---|---|---|---|
| threshold of 1/3, as before | 1.21, 0.13 | 0.82, 0.07 | 1.76, 0.25 | 1.65, 0.19 | 1.33, 0.25 | 1.31, 0.20 |
| threshold of 2/3 | 0.39, 0.30 | 0.29, 0.15 | 0.49, 0.66 | 0.46, 0.49 | 0.46, 0.72 | 0.46, 0.56 |
| B = 0.13 by garbage, floor 1/3 | 0.67, 0.20 | 0.19, 0.20 | 1.76, 0.25 | 1.64, 0.19 | 1.31, 0.25 | 1.30, 0.20 |
| **B = 0.2 by garbage, floor 1/3** | **0.44, 0.27** | **0.11, 0.26** | **1.68, 0.26** | **1.14, 0.25** | **1.30, 0.26** | **1.00, 0.26** |
| B = 0.2 by garbage and age, floor 1/3 | 0.46, 0.27 | 0.11, 0.26 | 1.67, 0.25 | 1.16, 0.25 | 1.21, 0.26 | 0.89, 0.26 |
| B = 0.2 by garbage and age, floor 0.1 | 0.46, 0.27 | 0.11, 0.26 | 1.68, 0.25 | 1.16, 0.25 | 1.12, 0.25 | 0.88, 0.26 |

All but the two uniform columns have a fifth of the blocks overwritten at once. The last two are guesses at real traffic.

**The wrong guess** was that some order of the victims would copy far less *for the same space*. Weighting by age, as a log-structured file system does, gains at most 16%, and only with a floor that rules out the screening of stripes.
So the budget trades space for copies. It gains where history is much of the store, and little where most data is cold.

## Decision

Each collector screens up to 1,024 random stripes, and raises its threshold, to at most 0.9, while the garbage that remains is under a fifth of the live bytes and a quarter of the space that those leave.
Copies of 1 MiB/s per node, about 1% of a core, are made regardless, so a cluster with little load stores what it did before. The threshold never falls below the former one. A small store's sample is its screening; a large one lists its stripes twice.

| 13 nodes on 8 cores and tmpfs, 125 MB/s, retention 20 s; one run each | copied MB/s | network bytes per written byte | nodes' cores | stored GB: mean, peak | a cycle |
|---|---|---|---|---|---|
| before, beside a stray compiler | 52 | 4.4 | 3.7 | 4.6, 5.2 | 2.9 to 3.5 s |
| the budget, and [reads of survivors only](batched-collection.md) | 18 | 3.6 | 3.4 | 5.1, 5.8 | 1.8 to 2.7 s |

**It costs 10% more space there,** and up to 20% by the model. The target of 1.15 stored bytes per retained byte is further away under heavy load.

**A second wrong guess.** The first version had no budget once free space was under a sixth of the stored bytes. On 13 machines at 32,000 requests/s, the dead stripes that awaited the cycle filled the nodes, the threshold fell to 0.1,
and cycles of 38 to 49 s copied 220 to 310 MB per node, against 24 MB in the last one with a budget. The budget now always applies, and counts the garbage that is about to be freed as space. While any node is full, it frees three quarters of the garbage per cycle.

| rejected | why |
|---|---|
| A break-even time, from the prices of copying and of space | It computes to about an hour. That would spare all copies in a benchmark with a short retention, and none at 72 h. |
| The threshold of the last cycle's stripes | It lags a mass deletion by a cycle, and is lost in a restart. |
| Separate marks for blocks that only history refers to | It needs a second set of filters. With exponential lifetimes it tells little that the garbage ratio does not. Not modelled. |
| Not marking shadowed blocks | The oldest checkpoint keeps up to a fifth of a disk's blocks in this way. A layer is walked once for all stacks that share it, which such marks would end. Not tried. |

**Tests.** `GarbageBudgetTest`.
