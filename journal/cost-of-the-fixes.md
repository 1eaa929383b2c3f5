# What the bug fixes cost together

`bench/production DIRECTORY --scenarios writes reads cold-reads --rates 20000 --warmup-seconds 6 --seconds 10 --rounds 1`, with TLS and three copies,
on an otherwise idle 32-core AMD EPYC VM. The two commits alternated, three runs each. c986df0 has most of the fixes, including the [confirmation of reads](bug-stale-read-after-stopped-clock.md).

| scenario | figure | 6a6ba3d | c986df0 |
|---|---|---|---|
| writes | writes per server CPU second | 10,377, 9,980, 10,400 | 10,198, 9,582, 9,164 |
| | p99, ms | 8.0, 7.6, 7.6 | 7.2, 7.6, 8.1 |
| 30% reads | server µs per request | 173, 170, 169 | 253, 269, 270 |
| | read p50, ms | 0.64, 0.64, 0.65 | 0.88, 0.98, 0.95 |
| | read p99, ms | 3.2, 3.0, 3.0 | 9.3, 17, 8.8 |
| | write p99, ms | 7.3, 6.6, 6.5 | 13, 48, 23 |
| cold reads at depth 1 | reads per server CPU second | 4,995, 5,070, 5,178 | 2,884, 2,978, 3,097 |
| | p50, ms | 0.62, 0.62, 0.63 | 0.80, 0.80, 0.75 |

By the medians, a write takes 8% more CPU time, and a cold read 70% more, with a latency that is 0.18 ms higher. An earlier run of writes alone, at 7ec450d, gave 7%.
Nothing was tuned, and the cost was not attributed to single fixes. Stripes were not measured, and the figures in `docs/performance.md` precede the fixes.

**The higher p99 beside reads is not explained.** etcd also took three times the CPU time there, and the host stole more time from those runs. In one repetition on a loaded machine,
no disk changed its owner, and a collection cycle began near the measurement.
