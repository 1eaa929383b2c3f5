# Bounds on bytes in flight that follow the log's latency

Date: 2027-01-10. Commit: 77f6e5c7. Status: current.

**Problem.** A disk could have 1 MiB that was not yet durable. At a latency of 25 to 45 ms that is 23 to 42 MB/s, and a hot disk of `production` needs 39 MB/s at 36,000 requests/s on 600 disks.
In `bench/sustained_rate --rate 8000 --flush-ms 3`, the hot disks queued for seconds while the fold kept up. With fixed bounds of 4 MiB per disk and 12 MiB per stream, the write p50 and p99 fell from 158 and 4,129 ms to 18 and 227, in one run each.

| option | |
|---|---|
| Larger fixed bounds | On a fast log, a deep queue would then delay its neighbours four times as long, and gain nothing. |
| A multiple of the lowest latency | On busy machines the lowest latency is a small part of the mean, whatever is in flight. |
| **Scale the bound by the smoothed latency** | It is unchanged up to 6 ms, and three times as large from 18 ms on. |

A stream's 4 MiB scale too, or one hot disk would take most of them, and so does the threshold from which it counts as congested. The writer still sends at most 4 MiB at once, counted after compression.
**That increase fades until 48 ms.** Without this, `OverdueWritesLeaveAShareToTheOthers` failed with half of its seeds, because bytes in flight are not queued fairly. Two thirds of [the measured window](../../disk/decisions/windows-from-measured-delay.md) as the limit still failed 4 of 21.
So it does not help 13 machines at 41,000 requests/s, where a stream had 68 MB/s and a write spent 51 ms in the server. Their server threads were running or runnable for 85% of the time. The stream's increase was tested only in the simulator.

**Cost.** The writer cannot tell its own queue from other delays. So on a log that is slower than about 170 MiB/s, one deep queue raises the latency until its bound has tripled. Many such queues raise a stream's latency too: by computation from 16 to 28 ms, on a log of 250 MiB/s.

**Tests.** `LatencyOfAnUnsaturatedLogDoesNotLimitADiskToOneMebibyteInFlight`, `LatencyOfAnUnsaturatedLogRaisesTheBoundOfItsStream`.
