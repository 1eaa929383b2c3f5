# The remaining CPU cost of a write, and the gateway's huge pages

Date: 2027-01-08. Commit: 9ccfc58. Status: recorded.

**Problem.** After [ticks](../../log/decisions/acknowledgement-path.md) and [multiplexing](../../gateway/decisions/multiplexing.md), a write in the production benchmark cost about half
of what it did in af1c1a6, on the nodes and on the gateway. The target was a third. **This work took 5 to 11% off the gateway and nothing
off the nodes, so both targets are still missed.**

**Method.** Every figure is from a contended 32-core VM. Contention merges wake-ups and so can *lower* CPU time per write; only figures of
one row were measured side by side. No latency from these runs means anything, so the p99 target was not checked.

## The profile

Commit 1064661, 20,000 writes/s on ext4, one run: 84 µs on the servers, of which 10 in etcd, and 46 on the gateway.

| share of the nodes' samples | | share by code | nodes | gateway |
|---|---|---|---|---|
| the first server thread, with the log | 70% | kernel | 41% | 49% |
| store | 12% | of which switching to a task, and unlocking, as after a wake-up | 14% | 18% |
| upload | 6.5% | Varve | 23% | 25% |
| workers; blocking calls; io_uring's workers | 3.9%; 1.9%; 1.9% | OpenSSL, AES-GCM and SHA-256 | 12% | 8% |
| control, with the status polls; etcd client | 2.0%; 1.1% | LZ4 and checksums | 9% | |
| the fifteen unused server threads | 0.3% | allocator; copies | 6%; 5% | 9%; 6% |

In a 2 s trace, a server thread entered io_uring 2,076 times for 4,269 operations and was switched out 931 times. The gateway made
2,634 receives, 1,675 sends and 1,492 polls, and took 2,028 page faults. Allocations were not counted.
I expected the unused loops and the status to matter; they and the etcd client are together under 4%.

The targets are 66 and 32 µs, so 18 and 14 µs remain in that run, and 42 and 16 µs in the earlier ones on a quieter host. Much of it is
paid per second and not per write: at 4,000 writes/s on tmpfs the servers used 1.0 processors, and at 20,000 on ext4 1.7.

## Attempts

Gateway µs per write, without and with the change. *Single* is one gateway per variant, with 100 disks at 2,000 writes/s, all on one cluster.
*Production* is one cluster per variant.

| change | load | without | with | verdict |
|---|---|---|---|---|
| **32 MiB of heap on huge pages** | single | 47, 52, 47 | 43, 47, 47 | Kept. |
| | single | 64, 55, 59, 64, 60, 75, 71, 67 | 43, 48, 61, 65, 59, 58, 65, 60 | |
| The nodes' allocator options | production | 59, 61, 59 | 54, 56, 57 | Rejected; see below. |
| Never returning memory | production | 59, 61, 59 | 57, 59, 54 | Rejected; see below. |
| Returning memory after 5 s | single | 37, 45, 42 | 46, 44, 45 | No gain. |
| ThinLTO with `-fno-plt` | production | 61, 54, 48 | 64, 54, 50 | No gain, nor on the nodes. |
| The program's code on huge pages | production | 61, 54, 48 | 59, 53, 54 | No gain, nor on the nodes. |
| Keeping OpenSSL's record buffers | production | 54, 56, 57 | 54, 58, 54 | No gain. |
| A last-in-first-out cache before the allocator | production | 61, 54, 48 | 58, 52, 47 | Worth another attempt. |
| | single | 43, 48, 61, 65, 59, 58, 65, 60 | 51, 40, 54, 58, 48, 57, 63, 62 | |

The production runs were so contended that their p50 was 8 to 670 ms, and they cannot rule out gains of a few percent. With the record buffers
kept, the servers took 178, 143 and 167 µs against 188, 147 and 203, which deserves a quiet run.

A gateway shares its host with guests. With the nodes' options it would keep the peak of a stall for ever, and mimalloc would first try
`MAP_HUGETLB`, which takes pages that the host has reserved for its VMs. So the gateway gives mimalloc one segment of transparent huge pages,
and runs on a new thread, because the main thread's heap exists before `main`. That costs 7 MiB of resident memory with small writes, and 26 with 1 MiB reads.

Five sixths of the time in `operator new` is the cache miss on mimalloc's free list, which explains the last rows. The cache was a preloaded
library. It was left out because two earlier trials found no gain, and the sanitizers cannot check a replacement of the allocator.

**etcd.** The benchmarks started it without the [timer slack](../../meta/measurements/etcd-cost.md) of its unit, and now set it for every binary. At 4,000 writes/s
etcd took 31, 35 and 32 µs per write against 42, 40 and 40. That corrects the measurement, by about 1.7 µs at 20,000 writes/s, and is no gain for users.

**Stalls end the gateway's deferral of input.** A disk that sends 64 KiB within a period suspends it for a second, and the busiest
disks do so after each stall. In one contended run, 55% of the ticks had no deferral. A shorter suspension was not tried; it could delay large writes.

## Suspected regressions

None shows beyond the noise, which is about 20% in the first two rows.

| | af1c1a6 | now |
|---|---|---|
| 1 MiB reads with TLS, gateway µs, before the huge pages, alternating on one cluster | 918, 783, 652 | 779, 645, 531 |
| 16 × QD32 in plaintext, writes per CPU second | 24,900, 17,900, 19,400 | 18,900, 22,900, 17,000 |
| 16 × QD32 in plaintext with 16 MiB caches, reads per CPU second | 21,600, 21,000, 20,800 | 21,200, 20,900, 19,500 |

Large reads in plaintext, which [were slower](../../gateway/decisions/multiplexing.md#what-remains), were not measured again. At 250 reads/s of 1 MiB, huge pages gave 753, 717 and 674 µs
against 872, 788 and 634. Letting a channel's reader supply its next buffer in the middle of a frame, with TLS receives of 64 KiB
that stay in the L2 cache, then gave 669, 712 and 698 µs, and was dropped.
