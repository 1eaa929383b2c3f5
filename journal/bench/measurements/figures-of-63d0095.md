# The figures of `mixed` up to commit 63d0095

Date: 2027-01-10. Commit: c5ae7aa. Status: recorded.

Three series of `bench/production DIRECTORY --erasure-coding --scenarios mixed` ran on quiet 32-core VMs. Cells list every run, in order.
Only the two builds of one series alternated, so figures of different series are not directly comparable.

| series | build | requests per CPU second | nodes and etcd, µs per request | gateways, µs per request | write p99, ms |
|---|---|---|---|---|---|
| A | b511932 | 955, 1,001, 1,036 | 828, 782, 759 | 219, 217, 207 | 43.5, 9.3, 9.1 |
| A | c63cdb3: [TLS records](../../runtime/decisions/tls-records.md) | 1,145, 1,227, 1,198 | 690, 648, 661 | 183, 167, 174 | 7.7, 32.0, 7.7 |
| B | 0857327: ticks, read confirmations | 1,225, 1,163, 1,104 | 639, 672, 715 | 178, 188, 191 | 12.3, 9.7, 10.2 |
| B | 4e2b448: gateway front end, location hints, large writes, metadata journal, API | 1,221, 1,303, 1,223 | 682, 627, 666 | 137, 141, 151 | 11.5, 8.7, 8.8 |
| C | 63d0095 | 1,391, 1,387, 1,377 | 589, 585, 593 | 130, 136, 133 | **2,589**, 7.7, 7.8 |
| C | 63d0095 with `min_entries_per_period` = 4 | 1,310, 1,235, 1,326 | 629, 662, 622 | 134, 148, 132 | 6.4, 7.3, 7.1 |

`perf record` ran for 8 s of each run of A and B. In B, the gateways' time fell by a quarter, and the nodes' did not change beyond the noise.
**The first run of 63d0095 stalled for about 3 s, in reads too.** The cause is unknown, and the run's logs were not kept.

## Against the targets

| scenario | target, µs per request: nodes and etcd + gateways | result |
|---|---|---|
| `mixed` | 0.4 times de1f7e8's, then a p99 of 5 ms | **Both missed.** The medians are 589 + 133 µs and 7.8 ms. That is 0.75 times de1f7e8's [quietest run](repaired-benchmark.md#figures), 759 + 208, which did not alternate with it. |
| 4 KiB writes at 37,500/s | 33 + 18 | not measured in these series |
| 4 KiB with 30% reads | 115 + 55 | not measured in these series |
| cold 4 KiB reads at depth 1 | 160 + 55 | not measured in these series |

A series of all four scenarios, c5ae7aa against de1f7e8, gave no figures: the load generator failed in all three runs of both commits.
`--load-generator` named de1f7e8's binary, which has neither `--corpus` nor the `production` workload. The option must name the newer binary.

## 6c92919 alternating with de1f7e8

The two commits alternated, three runs each, on a 32-core AMD EPYC VM. `writes` sends 37,500 writes of 4 KiB per second, and `reads` 20,000 requests of 4 KiB, 30% of them reads.
Cells list every run, in order.

```sh
for scenarios in "mixed" "writes reads --seconds 10"; do
  bench/production DIRECTORY --erasure-coding --rounds 1 --binary BINARY --load-generator NEWER_BINARY --scenarios $scenarios
done
```

| | commit `6c92919` | `de1f7e8` | target |
|---|---|---|---|
| `mixed`: requests per CPU second | 1,322, 1,250, 1,265 | 811, 1,058, 1,037 | 2.5 times (0.4 times the CPU time); **missed**: 1.22 times |
| `mixed`: server µs per request | 614, 649, 643 | 971, 744, 759 |  |
| `mixed`: gateway µs per request | 143, 152, 148 | 262, 201, 206 |  |
| `mixed`: write p50, ms | 3.42, 3.84, 3.55 | 14.3, 1.9, 2.18 |  |
| `mixed`: write p99, ms | 8.7, 16.4, 9.34 | 795, 7.94, 61.4 | 5; **missed** |
| `mixed`: read p99, ms | 5.63, 9.47, 5.7 | 512, 6.85, 12 | 5; **missed** |
| `writes`: server µs per request | 72.9, 71.4, 78.4 | 99.3, 94.5, 88.6 | 33; **missed** |
| `writes`: gateway µs per request | 25.4, 25.3, 27.8 | 38.5, 36.2, 34.8 | 18; **missed** |
| `writes`: write p99, ms | 7.94, 9.09, 8.83 | 39.9, 24.3, 9.73 | 5; **missed** |
| `reads`: server µs per request | 175, 184, 177 | 327, 305, 322 | 115; **missed** |
| `reads`: gateway µs per request | 71.9, 74.8, 72.1 | 104, 107, 111 | 55; **missed** |
| `reads`: write p50, ms | 3.07, 3.2, 3.17 | 1.68, 2.82, 1.81 |  |
| `reads`: write p99, ms | 6.78, 6.72, 6.91 | 13.8, 21.5, 12.8 |  |
| `reads`: read p99, ms | 3.14, 3.1, 2.98 | 8.13, 8.45, 6.78 |  |
| `mixed`: steal µs per request | 5.74, 40.8, 36.4 | 918, 1.06, 11.8 |  |
| `writes`: steal µs per request | 0.133, 0.268, 0.74 | 33.9, 40.4, 0.509 |  |
| `reads`: steal µs per request | 4.52, 12.8, 0.89 | 1.07, 48.9, 23.2 |  |

**Every target is missed.** `mixed` takes 0.82 times the CPU time. The write p99 of `reads` is below 10 ms in every run, which closes KI-63.
Steal time inflates some tail latencies, mostly those of `de1f7e8`. The median write latency of `mixed` and `reads` is about 1.4 ms worse than `de1f7e8`'s.

## When ticks start

| series C | `min_entries_per_period` = 1 | 4 |
|---|---|---|
| write p50, ms | 7.9, 3.2, 3.2 | 1.5, 1.8, 1.6 |
| device flushes per request | 0.35, 0.56, 0.55 | 1.16, 1.18, 1.14 |

**Ticks still start at one entry per period.** By the medians, that takes 6% less CPU time and half the flushes, for twice the p50 and a p99 that is 0.7 ms higher.

## Where the time goes

This is one profile of the nodes of f61fe37 under `mixed`, on a loaded machine. Cells are percent of the nodes' samples.
They sum the 42 largest pairs of thread and mechanism, which cover 89.6%; an empty cell had no pair among them.

| mechanism | server threads | store threads | workers | other threads | total |
|---|---|---|---|---|---|
| Varve's own code | 17.9 | 5.8 | | 1.3 | 25.0 |
| kernel: sending (14.3) and receiving (5.3) | 16.2 | 2.5 | | 0.9 | 19.6 |
| LZ4 | 7.8 | | 3.4 | | 11.2 |
| kernel: sleeping and waking | 8.1 | 2.5 | | | 10.6 |
| encryption, hashes, checksums and parity | 6.4 | 0.6 | 2.0 | 0.5 | 9.5 |
| kernel: device reads, writes and syncs | 3.6 | 2.1 | | 1.0 | 6.7 |
| kernel: the rest of io_uring, page faults, other | 3.7 | 0.8 | | | 4.5 |
| libc, mimalloc and liburing | 2.5 | | | | 2.5 |

The largest function in user space is `LZ4_compress_fast_extState`, with 8.9%. Messages and wake-ups together take 30%.
The profile has no counts. [One run of 0857327](../../log/bugs/overwrites-look-like-a-journal.md) made 6.6 sends and 3.4 wake-ups of nodes per request; de1f7e8's quietest run made 7.4 sends and 5.2 wake-ups.
