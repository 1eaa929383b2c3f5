# What the bug fixes cost together

`bench/production DIRECTORY --scenarios writes --rates 20000 --warmup-seconds 8 --seconds 15 --rounds 1`, with TLS and three copies,
on an otherwise idle 32-core AMD EPYC VM. The two commits alternated, three runs each. 7ec450d has most of the fixes, but not the later ones of etcd's identity and of reconnection.

| | 6a6ba3d | 7ec450d |
|---|---|---|
| writes per server CPU second | 10,591, 11,374, 10,626 | 10,208, 9,568, 9,891 |
| p50, ms | 3.39, 3.36, 3.49 | 3.49, 3.49, 3.46 |
| p99, ms | 7.62, 7.10, 7.42 | 7.23, 7.30, 7.42 |

A write takes about 7% more CPU time, by the medians. The latencies overlap. Nothing was tuned, and the cost was not attributed to single fixes.
Reads and stripes were not measured, and the figures in `docs/performance.md` precede the fixes.
