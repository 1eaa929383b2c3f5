# Moving the disk that causes the load

Date: 2027-01-08. Commit: aa17c5d. Status: current.

**Problem.** A quiet disk's p99 beside a saturating tenant [rose from 9 to 35 ms or more](../../runtime/decisions/scheduler-and-admission.md).

**Cause.** No plan moves a disk if its destination would be busier than its source, so the tenant stayed and the quiet disk left.
That was always so, but the balancer's interval had fallen from 10 to 4 s, which brought the move into the measurement. In all six runs of the old
plans below, the quiet disk stalled once for 39 to 65 ms, and a gateway logged a resumption. The other guess, that the owner was judged slow, was not needed:
with the balancer off, nothing moved.

| option | |
|---|---|
| a shorter move | Three traced moves took 27 to 37 ms on a busy host: two etcd commits, one to three redirects, a new TLS connection, the history and the log's entries. No step or timer dominates. Not changed. |
| never move a quiet disk | It would stay beside the tenant, at 9 ms. |
| **move the tenant** | `IsolationPlanner`: a disk with two thirds of the cost of a thread that is 15% busy moves to where the other disks cost under half as much, at most once in 5 minutes. |

I first required 30% utilization. A tenant that mostly waits for I/O then did not move in two of three runs on a busy host.

## Measurements

The loads of `bench/isolation` for 5 s on a quiet 32-core VM, ext4, TLS, with variants switched in one binary. Three rounds; the third had steal time.

| tenant | variant | quiet disk's p99, ms | its longest stall, ms | tenant, MiB/s |
|---|---|---|---|---|
| none | | 4.0, 4.2, 4.0 | 8, 7, 6 | |
| 1 MiB × QD16 | old plans, window of 2 MiB | 7.6, 8.7, 29.7 | 48, 40, 58 | 286, 287, 308 |
| | no moves, window | 4.2, 4.9, 10.4 | 6, 6, 9 | 261, 236, 207 |
| | no moves, no window | 9.1, 8.7, 9.2 | 11, 13, 18 | 469, 405, 400 |
| | the same on tmpfs, for 3 s | 6.5, 6.4, 8.3 | 10, 9, 10 | 431, 453, 421 |
| | **tenant moves, no window** | 6.3, 7.1, 8.6 | 11, 8, 18 | 431, 422, 399 |
| unaligned | old plans | 20.2, 7.7, 32.0 | 64, 39, 65 | 62, 59, 55 |
| | **tenant moves** | 5.3, 6.2, 12.8 | 10, 9, 15 | 55, 62, 38 |
| 8 MiB, limited to 32 MiB/s | **tenant moves, no window** | 8.7, 8.3, 8.8 | 13, 16, 15 | 34, 32, 34 |

The medians are 1.8, 1.6 and 2.2 times the p99 alone, where the aim is 2. The unlimited tenants' longest stall, with their move, was 6 to 119 ms. On a busy host
a tenant with small writes stalled for 180 to 260 ms; in the traced move, 157 of 178 ms went to opening its history.

**The window of direct puts is deleted.** Contrary to the earlier measurement, it does help disks that stay together, in two runs of three. But it costs the
tenant 40% whenever any quiet disk writes, and the move meets the aim without that.

**The limited tenant misses.** Moving it changed nothing, so the server thread is not the limit. Each request puts 8 MiB at once, probably ahead of the log's
writes on the device that all five nodes share; I did not confirm that. With the window it had been 7.8 ms.

## One hot disk

`bench/workloads --scenarios hot-disk` offered only 60,000 writes/s, and now offers 80,000. On the same VM and tmpfs, three runs of 4 s completed
59,600, 69,700 and 79,700 writes/s, with the neighbours' p99 at 23, 19 and 9.3 ms. **The target of 80,000 with 5 ms is missed.** These clients use no gateway,
so no disk can move, and the neighbours share the hot disk's thread and batches. On a busy host that thread took 11.5 µs per write, which
would be 98% utilization at the offered load. Its largest function is the keyed checksum.
