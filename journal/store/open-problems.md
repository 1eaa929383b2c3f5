# Open problems

Unfinished work, and failures without a test. Delete a line when it is fixed. Bugs with a test are [known issues](../../README.md#known-issues).

## Dense nodes

- One store [misses its targets](decisions/helper-loops.md#what-is-left) of throughput and CPU time, mostly since each copied block's old locator is looked up to drop it.
- The repair of locators has no pacer.
- On 64 nodes, [a collection cycle computes to 61 h and a repair to 31 h](measurements/unit-costs.md), against targets of 12 and 4.
- The [paging of filters and marks](decisions/index-memory.md#what-it-costs) has not been measured at a size at which it occurs by default.
- A change of the first device, the return of a device, or a damaged page [rebuilds the whole index](decisions/index-through-device-changes.md) while the store serves nothing.
- In the simulator, a store that was killed just after a cycle once reported a loss, because a recent pack was missing. Compaction had probably removed it. That costs a needless repair.
- `RunInfo::has_keyed_checksums` holds a run's format, and should be renamed.

## Stripes

- A stripe group takes a member from every failure domain that it lacks, however small. Beside four domains of 16 nodes, the first node of a fifth gets a fragment of every stripe, and [fills 5.8 times too early](bugs/two-domains-with-stripes.md). That was computed from the assignment, not run.
- The rate of a sweep has not been measured on quiet machines since owners exchange their filters.
- With stripes, `bench/soak` [fails its space and memory limits](decisions/default-layout.md) at its shortest settings, where copies pass. In 20 minutes it passes,
  but the two nodes that are never killed reach 565 and 762 MiB with caches of 8 MiB, and still grow by about 4 MiB per minute. That is [the allocator's peak](../testing/bugs/soak-limits.md), not a leak.
- A put sends look-ups and locators to every node.
- The recorded offsets of a removed node stay in etcd, at up to 6 KiB for each of its clients, and every store's start reads them.
- On five nodes, data that compresses 2× is [stored](decisions/small-locators.md#with-the-coded-log) 1.87 to 1.88 times, not 1.85. Device bytes miss their targets by 2% at 20,000 writes/s,
  and for unique data are 4.6, not 4, where some batches are coded.
- The fold, the store and etcd [still cost](../disk/measurements/fold-cost.md) about 30 µs per write, not half of that.
- Disks that hold the same data at different addresses [do not share their maps](../history/decisions/shared-hash-pages.md#limits), so such an upgrade of 64 disks computes to 2.4 times that of one, not 1.2.
- [Aged, on 16 machines](decisions/default-layout.md#aged-on-sixteen-machines), stripes cost 12 to 18% more CPU time than copies. With copies, the write p99 exceeds 90 ms about every eighth second, for an unknown reason.
- Cold random reads cost more than from copies, and a block that has neither a cached locator nor a valid [hint](decisions/location-hints.md) takes two round trips. Nothing refreshes a stale hint.
- A 2+2 stripe without garbage is widened only by `cluster gc` or when space is short.
- While a member of a stripe is down, its blocks are stored again instead of deduplicated.
- A partial stripe that exists when its group changes, or when all its members restart, stays until every lost node is removed.
- The scrub compares only a random 4 KiB of a parity fragment with the data. The record's checksum covers all of it, so only a fault between the encoding and that checksum can stay unnoticed.
  A whole comparison would send 2.2 times the stored bytes with 8+3. Comparing sums of each fragment's blocks would send little, but double the scrub's reads. A linear signature in the trailer would cost neither, and needs a new format.
- A stripe that has lost every fragment is found only by a sample or a scrub.
- `bench/production --erasure-coding --scenarios mixed` once had a write p99 of 9.6 s, on overloaded cores where af1c1a6 made no progress at all. It has not been repeated on a quiet machine.
- The stalls of [the coded log](../log/decisions/coded-log.md) have been checked only in the simulator.
- The [redundancy ledger](decisions/redundancy-ledger.md#where-it-is-conservative) overcounts in four cases. No test shows that a fragment put must fail when a new table overtakes it.
