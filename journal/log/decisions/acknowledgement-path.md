# The acknowledgement path: ticks, one thread and compression

Date: 2027-01-08. Commit: 96d1e0a. Status: current.

**Problem.** With TLS, ten gateways and 1,000 skewed disks at 20,000 writes/s, af1c1a6 spent 186 µs of node CPU per write:
89 on the server thread, 53 on the log thread and 44 on the fold and the store. Each thread woke once per two writes.
The target was a third of that at a p99 of 5 ms. **These changes reach about half, and the target is missed.**

**Method.** `varve bench --workload fleet` as in `bench/production`, CPU per thread from `/proc`. *Quiet* runs had a
32-core VM with ext4 to themselves; its latencies were high for every binary (af1c1a6: p50 3.0, p99 7.5 ms). *Shared* runs
were beside compilers, and only their CPU figures mean much. Variants were switched in running nodes through a mapped file,
in three rounds of 2 s or in shuffled phases of 0.2 s. Latencies are medians of one-second intervals. Comparisons between binaries
are single runs unless stated.

## Each change's own gain

Quiet, 20,000 writes/s, with multiplexing and the faster TLS, before the gateway had ticks. Each row removes one change.

| variant | server and log, µs | wake-ups per write | node, µs | p50, p99 in ms |
|---|---|---|---|---|
| **all changes** | 67 | 0.41 | 101 | 3.2, 6.2 |
| event-driven batches | 141 | 0.94 | 178 | 1.9, 4.4 |
| periodic batches, but a wake-up per request | 89 | 0.78 | 125 | 3.1, 5.9 |
| the log on a thread of its own (one run) | 83 | 0.75 | 118 | 3.3, 6.0 |
| compression after the log | 72 | 0.40 | 109 | 3.4, 6.1 |
| no commit barrier | 68 | 0.43 | 99 | 3.2, 5.8 |
| a period of 2 ms instead of 2.8 | 79 | 0.51 | 113 | 2.6, 5.6 |

Ticks trade 1.3 ms of median latency for half of the path's cost. The barrier was within the noise there; later it gave
64 against 66 µs (shared), and 7.8 against 9.8 µs in kernel workers (quiet). Since the gateway ticks too, periodic reaping at
the node gains nothing in this benchmark (64 against 63 µs). It stays for plain NBD clients and for gateways with too few
writes to tick, which send as all did in the table.

## Who waits for a tick

NBD does not say whether a client is blocked on a write, so `WriteClassifier` infers it per attachment.

- **A journal** continues or rewrites the end of an earlier write. This holds at any commit rate, which timing alone could
  not tell from open-loop traffic.
- **A closed loop** returns to the same queue depth after each acknowledgement. Poisson arrivals repeat a depth half of the time
  at most, so 24 repeats are required, and one write beyond that depth ends the classification.

Both send at once, and like a read they stop periodic reaping for a second. A stream with under two writes per period has no ticks.
Above 256 KiB per tick the period halves, at most twice, so the ticks stay in phase.

| quiet, through gateways | af1c1a6: writes/s; p50, p99 in ms; node µs | now |
|---|---|---|
| `database`, 64 disks | 19,200; 3.1, 6.9; 256 | 21,400; 2.8, 6.3; 205 |
| `database` at 6,000 requests/s | 1.7, 5.3; 600 | 1.6, 5.2; 488 |
| queue depth 1 | 0.55, 1.9 | 0.55, 2.5; later 0.57, 1.7 without and 0.52, 0.9 with a polling gateway |
| one disk at depth 256 | 35,400; 7.1, 12.7; 71 | 41,600; 6.0, 10.5; 57 |

Putting `database` on ticks saved 7% of its CPU and raised its p50 from 2.6 to 3.0 ms, so it was rejected.

## Compression

The log compresses each whole block exactly as the store would, and the fold reuses the bytes. Device bytes per client byte fell from 6.5 to
3.8. LZ4 takes 1.8 µs for the benchmark's blocks but 8.8 µs for a binary's, so it may use a fifth of the server thread, and the fold's
workers compress the rest. Only the compressed form is kept in memory, which is a third of keeping both; CPU time was the same (49.3 and 49.5 µs, side by side).
An acceleration of 4 saved 0.6 µs on the benchmark, but made real data 14% larger.

## Deleted and kept

| mechanism | result |
|---|---|
| [Sends by reference](../../runtime/decisions/zero-copy-sends.md) | Deleted. Neither TLS nor compressed blocks could use them. |
| The batch pacer and its input delay | Deleted. For `database` it gave p50 3.07 ms at 246 µs, one batch in flight 3.01 ms at 256 µs, and **two** 2.59 ms at 247 µs. |
| Compressing whole batches on slow networks | Deleted. Unaligned writes now travel uncompressed there. |
| Polling for a lone writer | Kept: p50 0.48 against 0.69 ms. |

## One hot disk

Its server thread needs 10 µs per write and was under half busy, because the 256 writes moved as one convoy. Receiving 64 KiB at a time lets the stages
overlap: 57,200 and 59,300 writes/s against 46,700 and 52,500 (shared, tmpfs). Batches of 24 instead of 64 added nothing. The target of 80,000 is
not shown. Periodic reaping first capped such a disk at 35,000, since a Unix socket holds 200 KB; the gateway now suspends it.

## The distance to the floor

A prototype of only this path, with the same period, LZ4 and AES-GCM but no TLS records, took 25 µs where the server thread took 53
(shared). Doubling the period took the thread from 64 to 49 µs, so a tick costs about 340 µs and a write about 33 µs. The tick is near the prototype's
300 µs. The write is twice the prototype's, and includes the fold's work on that thread.

| share of the server thread | |
|---|---|
| kernel: sends 15, sleeping 7, the log's write 7, receives 6, other 8 | 43% |
| Varve's own code, no function above 2.2% | 25% |
| allocator; copies | 7%; 6% |
| OpenSSL's records; AES-GCM | 6%; 4% |
| LZ4; keyed checksums | 4%; 3% |

The profile is flat, and its largest functions are trivial ones that first touch an object, which suggests cache misses after each sleep.
The fold, the store and etcd add about 33 µs, so a third of af1c1a6 needs this thread within 10 µs of the prototype.

| attempt (shared) | µs with; without |
|---|---|
| A last-in-first-out cache before the allocator | 52.2; 52.3 |
| Pinning the thread, which then waits for its processor | 60.1; 63.9 |
| Polling for 200 µs for the peers' batches, or 150 µs for their acknowledgements | 63.9, 65.5; 63.9 |
| Sleeping through those arrivals, which would delay reads too | 60.7, 63.9; 63.9 |

Not verifying payloads on arrival would save about 1.2 µs, but could acknowledge three damaged copies. Link-time optimization was not tried.
