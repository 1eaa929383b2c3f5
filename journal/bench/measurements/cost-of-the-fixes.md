# What the bug fixes cost together

Date: 2027-01-09. Commit: 7b1b06e. Status: recorded.

`bench/production DIRECTORY --scenarios writes reads cold-reads --rates 20000 --warmup-seconds 6 --seconds 10 --rounds 1`, with TLS and three copies,
on an otherwise idle 32-core AMD EPYC VM. The two commits alternated, three runs each. The fixes after c72635a do not touch the path of a read or write.

| scenario | figure | 6a6ba3d | c72635a |
|---|---|---|---|
| writes | writes per server CPU second | 9,446, 10,939, 8,906 | 9,125, 8,836, 9,296 |
| | p99, ms | 10.0, 7.5, 7.9 | 7.2, 7.8, 8.0 |
| 30% reads | server µs per request | 171, 169, 184 | 239, 248, 265 |
| | read p50, ms | 0.67, 0.62, 0.83 | 0.81, 0.91, 1.14 |
| | read p99, ms | 10, 3.2, 12 | 4.3, 22, 64 |
| | write p99, ms | 30, 7.1, 44 | 8.7, 127, 262 |
| cold reads at depth 1 | reads per server CPU second | 4,843, 5,232, 4,551 | 3,197, 3,120, 2,784 |
| | p50, ms | 0.65, 0.63, 0.70 | 0.67, 0.75, 0.78 |

By the medians, a write takes 4% more CPU time, which is within the range of 6a6ba3d. A cold read takes 55% more, presumably for [its confirmation](../../meta/bugs/stale-read-after-stopped-clock.md), and 0.1 ms longer.
The same comparison with c986df0 gave 8% and 70%. Nothing was tuned, and the cost was not attributed to single fixes. Stripes were not measured, and the figures in `docs/performance.md` precede the fixes.

**The higher p99 beside reads is not explained.** It showed with c986df0 too, at three times that of 6a6ba3d. etcd takes two to three times the CPU time there, and the host stole time from the last run of each commit.
In one repetition on a loaded machine, no disk changed its owner, and a collection cycle began near the measurement.
