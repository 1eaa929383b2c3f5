# The cost of a small write

**Problem.** The targets for durable 4 KiB writes on five nodes of one machine are 40 µs of CPU per write
(nodes and etcd), 80,000 writes/s at p99 ≤ 5 ms, and 0.38 ms at queue depth 1. The first profile showed
70 to 85 µs. This entry has the first round of changes, and [the present limits](#what-limits-it-now). The second
round is in [batches and wake-ups](batches-and-wake-ups.md) and [the store's put path](store-put-path.md).

**Method.** fio over NBD with unique data, a new cluster per run, 1 to 10 s of warm-up and 3 to 6 s of
measurement; CPU from `/proc`, per thread, until the backlog is folded. `16×32` is 16 disks at queue
depth 32. Figures are from an 8-core VM with ext4 on one virtual disk unless stated; fio and all ten
processes share it. **Identical runs differed by up to 20%,** because of the host's other tenants, and
most options were run once or twice. Counts per write (faults, context switches, batch sizes) repeat
well, so they carried more weight than the totals.

## Roofline

| per write | floor | measured at 16×32 |
|---|---|---|
| copies of the payload | 14 through sockets, 7 in user space, about 0.5 µs each | 11 µs |
| SHA-256, CRC32C | 1.2 µs and 8 × 0.14 µs | 2.3 µs in workers, 1.5 µs elsewhere |
| index, history, NBD | about 5 µs | about 8 µs |
| wake-ups | 0.1 with one batch per round trip | 0.3, at about 30 µs for both sides in a VM |
| syncs | 3 per log commit, 3 per store commit | about 130 µs of CPU per log commit |
| etcd | 0.12 cores idle | 0.4 cores, 5 to 7 µs |
| device | 6.1 bytes per byte: 96,000 writes/s at 2.4 GB/s | 6.2 to 7.2, since new log files are filled first |

The cost is about 30 µs per write plus about 600 µs per batch. It is 55 to 60 µs with batches of 42
(16×32), 85 µs with batches of 10 (16×6), and 160 µs with batches of 3 (20,000 writes/s, open loop).

## Changes

| change | before | after |
|---|---|---|
| Keep freed memory, on huge pages (1fa16f7) | 1.37 page faults per write, 85 µs | 0.03 faults, 68 µs; a node's RSS goes from 155 to 300 MB |
| ... of which huge pages | 64, 70 µs without | 61, 66 µs |
| `GOMAXPROCS=1` for local etcd, backend sync once a second (4fd5337) | etcd 9.5 µs | 7.5 µs from the first alone |
| Prefetch a whole store commit (f6ba8a3) | store thread 8 µs of user time | 6 µs |
| These three on a quiet 32-core VM | 81,200/s, 71.7 µs | 89,200/s, 61.8 µs |
| Hold a batch for the outstanding entries (cda9c3e), 16×32 | batches of 30, 74 µs, 57,800/s | 42, 66 µs, 62,800/s |
| ... 16×6 | batches of 6.2, 103 µs, 35,600/s, p50 1.73 ms | 9.8, 93 µs, 43,600/s, 1.48 ms |
| Call the node's own log and store without a socket (3ace952) | 71, 61 µs; server thread in the kernel 22.2, 19.1 µs | 61, 66 µs; 17.5, 18.9 µs |
| Spread a fold over 3/4 of the time in which its writes arrived (ef59108), open loop at 20,000/s | p99 11.5, 18.7, 7.4 ms | 7.9, 13.8, 7.2 ms; 30 to 70 MB more RSS |
| ... closed loop, 16×6 and 16×32 | p99 8.5 and 19.3 ms | 8.4 and 19.5 ms |

Two further pairs on the 32-core VM ran while its host was overloaded, and gave 101 against 101 µs and
83 against 79 µs.

**Batches.** With a fixed depth of two, the first write after an acknowledgement left alone and the
others waited behind it. A depth of one changed nothing. Now a batch leaves when it has three quarters
of the entries that are usually outstanding, or after half of the log's latency, at most 1 ms. Waiting
for 90% and up to 2 ms gave batches of 53 and 12.7, but only 33,800/s at 16×6.

**Local calls** gain nothing that exceeds the noise in plaintext, and may cost 20 µs at queue depth 1.
They are kept because they also spare a third of the log's traffic its encryption, which was not measured.

## Three sends or five

16×6, one run each, without a fault. The variant is the commit "Send each batch to all five members".

| sends | writes/s | p50, p99 in ms | CPU per write | device bytes per byte |
|---|---|---|---|---|
| **3, hedged** | 39,100 | 1.94, 8.6 | 97 µs | 7.2 |
| 4 | 39,200 | 1.94, 8.8 | 99 µs | 8.0 |
| 5 | 39,300 | 1.89, 12.8 | 103 µs | 9.0 |

The nodes share one device here, so they are slow together, which favours three sends. With separate
devices more sends would hide single slow syncs; that comparison remains to be made.

## What did not help

| attempt | result |
|---|---|
| Coalescing wake-ups with a 100 µs timed wait in busy loops | 0.33 context switches per write either way: timers replace the wake-ups. |
| `IOSQE_ASYNC` for sends above 256 KiB | Moves 4 to 7 µs from the server thread to io-wq, and adds up to 3. p99 is unchanged. |
| A 100 µs scheduler slice for log and server threads, `SCHED_BATCH` for the others | 6% better in two runs, and no better in two others. |
| Fold slices of 512 or 1,024 blocks with larger messages | 2 to 5 µs less, since stores sync less often, but p99 rises from 22 to 30 ms at 16×32. |
| Fold slices of 128 blocks | p99 5.9 instead of 7.2 ms at 20,000/s, at 9 µs more per write at 16×6. |

A wrong guess: huge page faults were suspected of the tail, since 2.5% of the acknowledgements but 0.05%
of the log's syncs took over 5 ms. Without huge pages p99 was no better (27 against 19 ms at 30,000/s).
A warm-up of 8 s instead of 2 s halved it, so it is largely the first use of memory and of log files.

## What limits it now

On the 32-core VM, after the second round. Queue depth 1 is met; the other targets are not.

| thread, at 16×32 | µs per write, user + kernel | largest parts |
|---|---|---|
| server | 3.4 + 7.5 | sends to the log and to clients 4.6, wake-ups and receives 2.2 |
| log | 2.4 + 4.3 | receive and copy 1.8, wake-ups 1.5, checksum 0.5 |
| upload | 1.1 + 4.1 | copying into sockets 1.6, TCP and its pages 2.5 |
| store and its writers | 4.7 + 4.9 | receive 1.6, checksum 1.0, wake-ups 1.8, ext4 1.2 |
| workers | 2.3 + 0.1 | SHA-256 1.2 |
| etcd | 1.5 + 0.8 | about 40 requests a second |
| sum, between collection cycles | 38 | |

- **CPU per write.** Intervals of 5 to 7 s on a warm cluster cost 36 to 46 µs. Whole runs of 22 s cost 44 to 48, and 39
  to 44 ten minutes and one commit earlier, when the baseline was a tenth faster too. They include two collection cycles, about 6 µs each while they run,
  and the first touch of 2 GB of memory. No physical limit stops the last 6 µs. Not tried: passing a local put or append
  without concatenating it (0.6 µs), a per-thread cache of coroutine frames (1 µs), hashing on the upload loop while the
  blocks are in its cache (0.5 µs), and fewer etcd requests (1 µs).
- **Throughput: the device.** 75,000 to 85,000 writes/s are 2 GB/s, which is all that it takes.
- **p99 within 5 ms: the device's queue.** It serves requests in order, a log commit passes through it two or three times,
  and the store's writes occupy it for a fifth of the time at 30,000 writes/s. Warm clusters kept p99 at 4 to 6 ms there.
  A new cluster is much worse for its first ten seconds, since a huge page takes up to 12 ms to fault in and log files
  are still being filled. Touching the heap at startup was not tried. A separate log device is the remedy for the rest.
  With random arrivals, p99 is 6 to 8 ms even at 20,000/s. At 40,000/s it was 147 to 217 ms between the 9th and the 15th
  second of all three runs, and 18 to 75 ms earlier in a run. That is not explained; the first collection cycle is the suspect.
- **tmpfs** reaches 207,000 writes/s, and 187,000 within 5 ms. A closed loop of 512 writes has a round trip of 2.4 ms, in
  which the client, the server's sends, the log and the wait for a batch follow each other, with no thread much over half busy. The
  baseline, which does not wait for batches, is as fast there, at 1.4 times the CPU.
- **One disk** takes 49,000 writes/s at depth 256, and 55,000 to 59,000 from fio at depth 1,024. Its server thread is 40%
  busy. Three log nodes commit in step, one frame at a time, on a device that is three quarters busy, and the neighbours
  wait in the same queue.
- **1,000 disks** sustain 28,000 writes/s and 12,000 reads/s for 30 s at a write p99 of 24 ms, where queues had grown to
  seconds before. That costs 160 µs per write, reads included: every request takes its own receive and its own send, and
  batches hold about ten writes.
- **p99 during a collection** is 2 to 4 times its normal value once compaction no longer yields. That is a choice, not a
  limit: [always yielding](store-put-path.md#scrub-compaction-and-repair) let the store grow without bound.
