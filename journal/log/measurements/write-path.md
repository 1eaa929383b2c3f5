# The cost of a small write

Date: 2027-01-08. Commit: 0e266d4. Status: recorded.

**Problem.** The targets for durable 4 KiB writes on five nodes of one machine are 40 µs of CPU per write
(nodes and etcd), 80,000 writes/s at p99 ≤ 5 ms, and 0.38 ms at queue depth 1. The first profile showed
70 to 85 µs. This entry has the first round of changes, and [the present limits](#what-limits-it-now). The second
round is in [batches and wake-ups](../../runtime/decisions/batches-and-wake-ups.md) and [the store's put path](../../store/decisions/store-put-path.md).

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

On the 32-core VM, after the third round: [sends by reference](../../runtime/decisions/zero-copy-sends.md) and
[overload](../../runtime/measurements/overload-and-the-device.md).

| thread, at 16×32 | µs per write | largest parts |
|---|---|---|
| server | 9.0 | splicing to the log 1.9, replies 1.1, receives 1.2, wake-ups 0.7, copy and checksum 0.8 |
| log | 7.6 | receives 2.4, checksum 0.6, copy 0.5, ext4 0.7, replies 0.7, wake-ups 0.7 |
| upload | 4.0 | splicing and TCP |
| store and its writers | 10.5 | receives 2.3, checksum 1.0, copies 1.2, index 1.2, ext4 and its waits 2.5 |
| workers | 2.8 | SHA-256 2.1 |
| etcd and its client | 2.8 | about 22 requests a second; half of it is idle cost |
| sum, between collection cycles | 37 | |

- **CPU per write** is at its target of 40 µs on a quiet host, collection and the first touch of memory included, and up to a fifth above it on a busy one, or while history expires on a saturated disk. No item is much over 2 µs. Of what is left, 7 µs are 0.2 context switches, and 9 µs are the copies, checksums and
  hash of the roofline. Not tried: passing a local put or append without concatenating it (0.7 µs), and link-time optimization.
- **CPU per write at p99 ≤ 5 ms** is 75 µs at 40,000 writes/s and 130 µs at 20,000. A batch costs about 600 µs in wake-ups and
  syncs, and can hold only what arrives in the 1.25 ms that the latency budget leaves. 40 µs needs batches of about 100, which is
  80,000 writes/s per stream at that delay, or 400,000 on five nodes.
- **Throughput: the device.** 70,000 to 85,000 writes/s are 2 GB/s, which is all that it takes, and only for 15 GB.
  1 MiB writes are written three times, so 1,000 MB/s would need 3 GB/s.
- **p99 within 5 ms: the device's queue.** It serves requests in order, a log commit passes through it two or three times, and the
  log alone keeps it three quarters busy at 20,000 writes/s. About 100 requests a second take it over 1 ms. A separate log device is the remedy.
- **Queue depth 1** took 0.30 to 0.39 ms on one host and 0.35 to 0.40 on another, against 0.17 ms on tmpfs. The rest is three
  writes and their flushes, which the one disk serves in turn at 65 µs each.
- **tmpfs** reaches 227,000 writes/s. A closed loop of 512 writes has a round trip of 2.4 ms, in
  which the client, the server's sends, the log and the wait for a batch follow each other, with no thread much over half busy.
  Twice the depth gives a fifth more. Its p99 has the host's page faults in it, since every stored byte is new memory: 3 to 9 ms at the same
  rate. Touching the heap at startup was not tried; it would not cover tmpfs's own pages.
- **One disk** takes 50,000 to 57,000 writes/s at depth 256, which is 1.5 GB/s. Its server thread is 45%
  busy. Three log nodes commit in step, one frame at a time, and the neighbours wait in the same queue.
- **1,000 disks** sustain 28,000 writes/s and 12,000 reads/s for 30 s at a write p99 of 24 ms, where queues had grown to
  seconds before. That costs 160 µs per write, reads included: every request takes its own receive and its own send, and
  batches hold about ten writes.
- **p99 during a collection** is 2.3 times its normal value, and during a repair twice. Both add their bytes to that one
  queue. For compaction this is a trade-off, not only a limit: it must free more than clients put, and
  [always yielding](../../store/decisions/store-put-path.md#scrub-compaction-and-repair) let the store grow without bound. With a disk per node, on 40
  machines, the ratios were 1.4 and 1.5.
