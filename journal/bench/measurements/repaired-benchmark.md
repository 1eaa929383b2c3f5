# The repaired benchmark, and the cost of cluster version 3

Date: 2027-01-10. Commit: 5c2630e. Status: recorded.

**Problem.** `mixed` used disks of 4 MiB. Its 20 busy disks therefore read 80 MiB, which the caches held, random writes looked like a journal, and no map had a layer. Half of each sector was zeros, which LZ4 compresses three times as fast as a program.

| option | decision |
|---|---|
| fill all of 1,000 disks of 100 GiB | impossible on one device |
| clone one image of 100 GiB of repeating blocks | Its reads would hit the caches. |
| fill extents all over each disk, in proportion to the disk's share of requests | Adopted: 8 GiB, all equally cold. Three quarters of the new writes go to empty ranges, so their partial blocks need no fetch, which understates an aged disk. `mixed-aged` overwrites only filled data. |
| generate data that resembles programs | Real blocks need no tuning. Each sector keeps 16 unique bytes, so that every read is still verified and nothing deduplicates. |

`writes-small-gateways`, `writes-dense`, `mixed-heavy`, `mixed-aged`, the two `cold-metadata` scenarios and the changed sequential ones have not run yet.

## Figures

`bench/production DIRECTORY --erasure-coding --scenarios mixed writes reads cold-reads` ran on a 32-core VM of its own, alternating the two commits. Its host withheld 950, 310 and 39 CPU seconds
from the runs of de1f7e8, and 1,070, 114 and 4 from those of 5c2630e, so only the third pair was quiet. Commit 5c2630e has attachments, floors, the ledger, durable offsets and the rollback check, but not the pacing of writes or the checks of ports.

| scenario | figure | de1f7e8 | 5c2630e |
|---|---|---|---|
| `mixed` | **requests per CPU second of nodes, etcd and gateways** | **913, 941, 1,035** | **924, 956, 1,063** |
| | µs per request: nodes and etcd; gateways | 872, 837, 759; 224, 226, 208 | 825, 819, 736; 258, 227, 205 |
| | write p99, ms | 176, 162, 14 | 58, 13, 25 |
| | third run, per request: sends, wake-ups, device flushes | 7.4, 5.2, 1.09 | 7.3, 5.1, 0.98 |
| 4 KiB writes at 37,500/s | µs per request, likewise | 95, 87, 81; 36, 34, 32 | 95, 92, 87; 38, 36, 34 |
| | p99, ms | 35, 15, 10.0 | 70, 12, 9.5 |
| 4 KiB with 30% reads | µs per request, likewise | 263, 320, 316; 96, 107, 102 | 231, 327, 314; 93, 110, 105 |
| | write p99, ms | 38, 21, 19 | 109, 22, 20 |
| cold 4 KiB reads at depth 1 | µs per request, likewise | 416, 468, 360; 128, 137, 112 | 399, 413, 376; 123, 126, 115 |
| | p50, ms | 0.87, 1.15, 0.78 | 0.81, 0.90, 0.81 |

The headline is unchanged within the noise. A 4 KiB write took about 7% more CPU time in the two quieter pairs, with 10 to 20% more sends; the cause is not established.
The write p99 beside reads is twice that without them in both commits. One short run on tmpfs counted 14.1 copied bytes per client byte in the nodes of de1f7e8, and 3.8 in its gateways.
