# The duration of a cycle with stripes

## Problem

The [only run on 100 M striped blocks](resumable-collection.md#with-stripes) computed to a cycle of 22 h at full scale, against a target of 12, and it had copied no survivor.
On 8 M blocks, four restarts had made a cycle up to 4.1 times as long, against a target of 2.

## Setup

Six rented 8-core machines with TLS, each with its own gateway and load, held 102 M blocks that compress to about 30 bytes, in 174,000 stripes of 3+2, and 52 M locators
each. The load overwrote small disks with compressible blocks. For survivors, each node wrote 0.5 or 0.8 M blocks that compress to 2 KB and trimmed every other 64 KiB, as
`bench/collection` now does. One second here is 6.5 minutes at full scale. The machines' speeds varied, and every row is one cycle. Phases end with their slowest node.

| build | writes/s per node | marking | sweep | stripes | survivors per node |
|---|---|---|---|---|---|
| before | 0 | 17 s | 13 s | 34 s | |
| before | 7,500 | 20 s | 15 s | 49 s | |
| + four estimates at once, manifests read outside the device's steps | 7,500, until the nodes were full | 25 s | 18 s | 54 s, dropping 29 GB | |
| + 4 instead of 16 look-ups per small stripe | 7,500, two thirds of them duplicates | 26 s | 19 s | 35 s | |
| the same | the same | 21 s | 20 s | 100 s | 390,000 |
| + balanced leaders and the pipelined compactor | 0 | 25 s | 19 s | 22 s | |
| the same | 7,500 | 19 s | 19 s | 54 s | 263,000 |
| + fragments read outside the device's steps, twice the workers; not kept | 7,500 for most of the sweep and stripes | 23 s | 27 s | 62 s, dropping 19 GB | 175,000 |
| the same | 5,000, until the stripes | 30 s | 25 s | 35 s, dropping 15 GB | 26,000 |

The 22 h had been an artifact of full, overloaded nodes: the unchanged build computes to 9.3 h here. Sampling was its largest part, partly because one node led
46,000 stripes and another 17,000.

## Sampling

The guess was that reading every manifest was the cost. Those are 0.8% of the bytes of ordinary data, and their parsing is a few percent of the store thread's profile. A stripe instead cost about 0.5 ms
of that thread, mostly for 16 look-ups of duplicates, each of which reads an index page, and for 384 cache misses in the mark filters. More concurrency alone therefore
gained nothing that could be measured. Look-ups now follow the stripe's size, from 4 to 16. Reading only a part of each manifest was rejected: blocks are in address order,
so the same part would be missed in every cycle.

## Copying survivors

A node copies about 11,000 survivors per second: 263,000 in the 19 to 32 s by which that cycle's stripes outlasted sampling. Before the pipelined compactor, the two busiest nodes copied 8,000 and 9,000.
The second wrong guess was the device scheduler; bypassing it changed nothing. The store thread was 70 to 80% busy, and every request of the compactor waited 40 to 100 ms for it.
A survivor costs ten index look-ups, at least three of which read a page: one to find a duplicate, and on each of three owners one to put the new locator and two to drop the old one.
The filters cannot exclude the new locator, since it has the old one's prefix.

Since those runs, index scans and merges prefetch the deletion bits, mark look-ups prefetch their filters, and fence keys are searched by interpolation. On one overloaded machine with 8 M blocks,
marking and sweep then took 10.0, 12.6 and 11.2 s of the store threads instead of 20.6 and 13.7. Copying did not measurably gain: 14.2, 15.0 and 15.0 s against 17.1 and 14.8.
In `local_store_benchmark` a swept object took 0.14 instead of 0.18 µs of user time, in one pair of runs. The three changes were not measured singly.

Twelve hours need about 50,000 per second. That takes a put of locators without a look-up, and a persistent set of dropped stripes by which index merges remove the old ones. Neither
is built. The set needs a safety argument of its own, because a holder can refuse a drop, and a later put then relies on that stripe.

## Restarts

A process was serving again 0.5 to 0.9 s after its kill. Three things made restarts expensive:

- A node's cursor in its stripes was only in its memory and the controller's. When the controller's own node restarted, it sampled all its stripes again, which took 26 s.
  The cursors are now in the cycle's record, and one such restart cost 3 to 8 s.
- After a failed listing, which any restart causes, the cursor stopped advancing.
- The wait for the peers' comparison had one timeout. It now starts again whenever fewer partitions are left.

At 5,000 writes/s per node, the controller and a random node were killed alternately, every 20 s, with the last build of the table:

| restarts | cycle | ÷ undisturbed | stored after its compaction |
|---|---|---|---|
| 4 | 129 s | 1.4 | 73.7 GiB |
| 7 | 150 s | 1.7 | not read; 81 GiB during it |
| 2 | 126 s | 1.4 | 75.5 GiB |
| none; the load ended before its stripes | 91 s | | 68.9 GiB |

No node kept its garbage, and the peak was 85 GiB. With the build before it, three restarts during the stripes gave 99 s. Three cycles are little evidence that stored bytes are level. An earlier series is not counted, because the nodes had filled up
and the load had ended: its cycles took 85 and 84 s with four restarts each, against 67 s.

A restart has a fixed cost of some seconds, so short cycles still **miss** the target. On an overloaded machine, `bench/collection` with 8 M blocks and 10,000 writes/s took 7.5, 10.6 and 9.2 s undisturbed,
and 30.8, 24.5 and 15.1 s with four restarts: 4.1, 2.3 and 1.6 times. The first of those had a warning. Stored bytes stayed between 5.2 and 6.4 GiB.

A restarted node still lists all its fragments. Listing only recent ones would miss the marks that a rollback takes from old fragments, and no cycle waits for that comparison.
