# The duration of a cycle with stripes

Date: 2027-01-09. Commit: 37fb113. Status: recorded.

## Problem

The [only run on 100 M striped blocks](../decisions/resumable-collection.md#with-stripes) computed to a cycle of 22 h at full scale, against a target of 12, and it had copied no survivor.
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

A node copied about 11,000 survivors per second: 263,000 in the 19 to 32 s by which that cycle's stripes outlasted sampling. Before the pipelined compactor, the two busiest nodes copied 8,000 and 9,000.
The second wrong guess was the device scheduler; bypassing it changed nothing. The store thread was 70 to 80% busy, and every request of the compactor waited 40 to 100 ms for it.
A survivor cost ten index look-ups, at least three of which need a page: one to find a duplicate, and on each of three owners one to put the new locator and two to drop the old one.
The filters cannot exclude the new locator, since it has the old one's prefix.

Since those runs, index scans and merges prefetch the deletion bits, mark look-ups prefetch their filters, and fence keys are searched by interpolation. On one overloaded machine with 8 M blocks,
marking and sweep then took 10.0, 12.6 and 11.2 s of the store threads instead of 20.6 and 13.7. Copying did not measurably gain: 14.2, 15.0 and 15.0 s against 17.1 and 14.8.
In `local_store_benchmark` a swept object took 0.14 instead of 0.18 µs of user time, in one pair of runs. The three changes were not measured singly.

## Fewer look-ups per survivor

Twelve hours need about 50,000 survivors per second, or 20 µs of the store thread for each. That is still **missed**.

Five nodes without TLS shared one device and ten cores of a busy VM. They held 21 M blocks, and each had 10 M locators in 512 MB of index. Every run started from the same copy of the data,
made with the functions of `bench/collection`, and copied 600,000 survivors. An uncommitted filter hid all other stripes from the collector, so that sampling would not count.
The builds alternated. These are µs of the store threads' CPU time per survivor, from the end of the sweep to the end of the stripes, without load:

| build | look-ups in runs | 64 MiB of index cache | 1 GiB, which holds the index |
|---|---|---|---|
| before | 10 | 53, 55, 54 | 27, 31, 30 |
| + a drop finds all copies in one search | 7 | 47, 50, 47 | |
| + a put skips the runs that are older than its locators | 4 | **34, 34, 37** | 21, 25, 25 |
| a bound, not kept: old locators are not dropped | 1 | 22, 22, 21 | |
| a bound, not kept: nor are duplicates looked up | 0 | 19, 19; a mistake of mine destroyed the third run | |

With the small cache, the phase took 13.2, 15.7 and 12.5 s before, and 7.1, 9.8 and 8.6 s after. With 7,500 writes/s offered per node, it took 24.5, 31.0 and 28.8 s before, and 19.6, 29.5 and 20.7 s after.
That is only 4,000 to 6,000 per second and node. The store threads were then a third busy, and I did not find out whether they waited for the shared device, its scheduler or the cores.
[Capacity](../../../docs/capacity.md#collection) scales the 11,000 by the median of those three ratios, 1.25. Nothing was measured again on 100 M blocks, which take 75 GB.

Both changes leave every look-up exact, so no safety rule, message or file format changed. A run keeps in memory the newest stripe time among its locators. It learns that when it is written, or after a restart
from the sweep, which reads every page. A put without any look-up was rejected: a retry would leave two copies of a key with different marks, and repair passes on only the newest one's.
Not caching the pages of a drop was worse, since other drops need them: the nodes read 10.5 GB instead of 6.7.

The wrong guess was that look-ups were nearly the whole cost. Without any, 19 µs remain, in a flat profile: sockets, device requests, checksums, page faults, and a tenth for asking three owners for each mark.
These stripes had only 340 blocks, which overstates the costs per stripe. At 50,000 per second a node would also receive about 350 MB/s, more than the rented machines' network carries.

The next step would be to remove old locators in a scan, by a set of dropped stripes. The first bound is 2.5 times as fast as before, which computes to a cycle of 14 to 17 h at best. It is not built.
A set in memory would leak its locators at a restart, since a sweep checks only 256 K duplicates, of 2.2 G per cycle. A persistent one needs a safety argument of its own,
because a holder can refuse a drop, and a later put then relies on that stripe.

### Copies per write

The 730 M survivors are 7,500 writes/s for 27 h, at one copy each. The interval follows from the [schedule](../decisions/collection-schedule.md): a tenth of the references take 25.6 h to write, and the controller looks every 4.5 h.
The copies were checked with a numerical model, in which a block is overwritten after a mean of 181 h and expires 72 h later, and each cycle samples 128 blocks of each stripe:

| garbage at which a stripe is compacted | copies per write | peak use of 7.3 PB | copies with a cycle every 13.5 h |
|---|---|---|---|
| 50%, with ample space | 0.87 | 86% | 0.96 |
| 42%, where `select_max_garbage_ratio` settles with 7.3 PB | 1.18 | 82% | 1.32 |
| 35% | 1.54 | 80% | 1.73 |

So one copy is slightly optimistic for that cluster: 1.18 make the cycle 24 to 27 h. Halving the interval would double the marks per write, and a cycle would still take 16 h or more, which does not fit it.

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
