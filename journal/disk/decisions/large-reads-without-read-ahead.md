# Large reads without read-ahead into the cache

Date: 2027-01-10. Commit: f5dcd418. Status: current.

**Problem.** A profile of 1 MiB reads on an overloaded machine showed cache insertions, fetch records and workers, which [the bulk path](../../store/decisions/direct-reads-and-scans.md) has none of.
Read-ahead went through the cache in two cases: for a reader below 16 MiB/s, and when scans had reserved a quarter of `cache_size`.
So an overloaded node took the more expensive path, and a rate-limited backup evicted the guests' blocks.

**Decision.** In both cases, a reader whose requests have at least 1 MiB gets no read-ahead. Each request then fetches its own blocks in bulk.
A limit of 256 KiB was rejected without a run: at a latency of 16 ms such a reader would never become fast. Smaller requests still need the cache.

Five nodes with TLS and stripes shared four cores of a VM whose load average was over 100. The builds alternated, and cells list the runs in order.

| 1 MiB reads | before | after |
|---|---|---|
| eight readers at 13 MiB/s: server ms per MiB, of which about 2 are idle cost | 8.1, 7.8, 6.1 | 6.5, 5.9, 5.9 |
| ... p50, ms | 11, 10, 6.8 | 14, 9.8, 14 |
| ... p99, ms | 72, 57, 69 | 48, 30, 43 |
| sixteen unlimited readers with the default caches, which the change does not affect: ms per MiB | 4.0, 3.4, 3.4 | 3.9, 3.4, 2.8 |
| `bench/production --scenarios sequential-reads`, whose caches are small: ms per MiB | 4.2, 5.4, 3.6 | 4.5, 3.7, 4.3 |

Slow readers cost about a fifth less, and their median latency rises. The gain without memory for scans is within the noise; that part stays because it protects the cache.

**A wrong measurement.** The first series read 40 MiB of each disk slowly and the rest fast. The old build's slow job then paid for 8 MiB of read-ahead, which its fast job found cached.

**Small reads were profiled and not changed.** At 16 × depth 32, no function exceeded 4.1% of the nodes' and gateways' time, and that was AES-GCM. In the boot storm the kernel took 48%, and allocation 5%.
