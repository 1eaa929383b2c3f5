# The store's put path and background work

Date: 2027-01-08. Commit: e9e0c63. Status: current.

**Problem.** A 4 KiB write may cost the cluster 40 µs of CPU, and its three store copies took 22 of them.
The aim was 3 µs per copy. The store also shares a device with the log, whose syncs waited behind its
writes, scrubs, compaction and repair.

**Method.** fio over NBD against five nodes on 15 processors of a 32-core VM, with one virtual disk and
ext4 without a journal; CPU per thread from `/proc`, profiles from `perf -e cpu-clock`. Runs last 2 to
6 s. Compilers used the other processors and the same disk, and **p99 differed threefold between identical
runs.** Most rows are single runs, so only large differences mean anything.

## The device

| `O_DIRECT`, five writers, a sync per 4 MiB | MB/s | CPU per 4 KiB |
|---|---|---|
| appending 1 MiB at a time | 1,100 to 1,460 | 0.6 µs |
| appending 2 to 16 MiB at a time | 1,760 to 2,540 | 0.1 to 0.4 µs |
| ... 16 MiB, from 4 KiB pages instead of huge pages | 1,015 | 0.4 µs |
| ... 4 MiB, into space from `fallocate` | 2,290 | 0.2 µs |
| overwriting, 4 MiB at a time | 3,090 | 0.2 µs |

It serves requests about in order, and a log commit makes two or three trips through its queue.

## CPU per copy

The first profile of the store thread had 12% in copying objects that had left the cache, 17% in
wake-ups, and 15% in allocating and clearing memory. The io_uring workers added half as much again:
a write that extends a file goes to one, so every piece and every sync cost three wake-ups.

| change, cumulative; 16 disks × QD32 | store thread | I/O threads | µs per copy |
|---|---|---|---|
| before | 5.0 | 2.3 | 7.3 |
| Copy an object into its extent on arrival and free the receive buffer; one blocking thread writes and syncs a commit | 3.4 | 2.1 | 5.5 |
| Defer the fold's commits: one sync per 20 ms or 4 MiB | 3.5 | 1.5 | 4.9 |
| Huge pages for the first 32 MiB of each thread's heap too | 3.6 | 1.1 | 4.7 |
| Messages of 1 MiB instead of 256 KiB | 3.0 | 0.9 | 4.0 |
| Copy right after the checksum; fold slices of up to 4 MiB; pieces of 512 KiB | 2.3, 2.4, 2.5 | 0.8, 0.9, 0.9 | **3.1, 3.1, 3.5** |
| ... while a collection cycle runs | 3.0, 4.1 | 1.1, 0.7 | 4.0, 4.9 |

One further run cost 14 µs per copy, at half the write rate. It had a cycle, an index merge and a handoff
of stand-in copies at once; presumably a stall of the device had made puts late.

What remains per copy is about 0.3 µs each for the socket's copy, the checksum and the copy into the extent,
0.4 for the index, 0.3 for the allocator's cache misses, and 0.02 wake-ups of 30 µs. Writing from the
receive buffer would save one copy. It was not built: direct I/O needs aligned segments, so records and
messages would both need padding, and duplicates would leave holes.

## Deferred commits

The interval counts from the previous commit, so an idle store commits at once. Metadata and the blocks
of [large writes](../../disk/decisions/large-writes.md) are never deferred. A fold needs about 8 MiB in flight to hide the delay.

- A fixed depth of eight slices was wrong. At 400 KB/s its requests outlasted their timeout, and a
  backlog never drained. Now each put that takes under 200 ms adds a slice, and a slower one resets that.
- Deferring compaction was wrong too: it waits for each batch, and a simulated cycle took over 90 s. It
  is deferred only while the node is busy.
- Repair sent 32 objects per put, which would have waited 20 ms each. It now sends a batch at once.

## The log's syncs

| fold writes, open loop | p99 in ms at 30,000/s | at 45,000/s |
|---|---|---|
| 1 MiB pieces | 10.4, 8.2 | 10.9, 14.5, 11.3 |
| 256 KiB pieces, at about 0.5 µs more per copy | 7.4, 11.1 | |
| 1 MiB, each followed by a pause of twice its duration | 7.2, 6.3 | 13.3, 8.9, 7.9 |
| **512 KiB with pauses** (of once the duration at 30,000/s) | 8.6, 5.3 | 8.6, 13.3, 9.4 |

Pauses seem to gain a fifth, within the noise. A store that has fallen behind writes larger pieces without them.
**80,000 writes/s at 5 ms is out of reach on this device:** that load writes 2 GB/s, which is all that
the device takes, and p99 was 17 to 19 ms at 81,000 to 85,000/s in a closed loop.

**I/O priorities were rejected.** With the store in the idle class, a raw test's log p99 fell from 3.1 to
1.9 ms at 256 KiB pieces, and not at all at 1 MiB. But beside one reader at QD16, an idle-class writer
got 26 MB/s with stalls of 116 ms, so cold reads would starve the fold.

## Scrub, compaction and repair

Scrubs and compaction read 1 to 4 MiB at a time at a fixed 256 MiB/s per node. While a node is busy they
now read 256 KiB and pause for seven times as long as that took; compaction does not if the store is full.
Repair reads 4 objects at a time instead of 32. Store requests alone do not show that a node is busy, since
folds can be ten seconds apart, so the log reports its appends too.

| p99 in ms at 20,000 writes/s | before | after | device reads before, after in MB/s |
|---|---|---|---|
| no background work | 8.6, 10.4, 8.7 | 3.9, 18.2, 9.1, 5.3, 9.1, 5.5, 6.4, 7.6 | |
| scrub | 16.2 | 8.1, 4.0 | 1,087; 348, 484 |
| collection, half of the data garbage | 18.0 | 9.4, 7.2 | 339 over a cycle that ended early; 195, 256 |
| repair of one node | 23.5 | 16.3, 15.5, 5.2, 16.2, 8.4 | 184; 124 to 277 |

Scrub and collection are within 1.5 times the median without them. **Repair is at about twice,** for a
reason that was not found. It was not slowed further, because its duration is time spent at two copies.

**Yielding alone was wrong for compaction.** Its pauses grow with the load, and the next cycle waits for
it, so under heavy writes with a retention of 10 s the store grew without bound. On tmpfs and shared
processors, one run each:

| rule | writes/s | longest cycle | |
|---|---|---|---|
| no yielding | 60,000 | 10 s | |
| always yield | 60,000; 75,000 | until the load ended; 17 s | |
| copy one byte without a pause per byte put | 60,000 | 17 s; 22 s with larger steps | |
| two bytes, and no yielding while such credit is unspent | 60,000 | 15 s | p99 of 21 ms during a cycle at 20,000/s on the device |
| **neither yield nor limit the rate once puts have added 1/16 to the store** | 50,000 | 6 to 8 s | level at 25 GB |

The p99 table precedes this rule, so it does not cover a compaction that puts have overtaken. Pauses also
have an upper bound, because a device's stall of 9 s was otherwise followed by a pause twice as long.
