# What a write costs after its acknowledgement

Date: 2027-01-09. Commit: 076c5ba. Status: recorded.

**Problem.** The fold, the store and etcd had to take half as much CPU time for a write to cost a third of what it did in af1c1a6.
**That is missed: no change below moved the total beyond the noise.** The messages of a fold in a large cluster did fall, by computation, to an eighth or less.

## The profile

Commit d7a9d40, `bench/production` with stripes at 20,000 writes/s on ext4, one run: 91 µs per write, of which about 30 follow the acknowledgement.

| µs per write | | mostly |
|---|---|---|
| etcd | 9.2 | Fixed. An idle cluster costs it 114 ms/s, and one `cluster status` per second, as the benchmark sends, 43 more. |
| store thread; its blocking writes; io_uring's workers | 7.2; 1.8; 0.8 | receiving and copying 1.4, locators 1.4, first use of memory 1.2, wake-ups |
| upload thread | 3.4 | TLS and copies 1.0, routing and caching locators 1.0 |
| workers | 3.4 | SHA-256 1.0, LZ4 decompression 0.8, fragment checksums 0.7, parity 0.2 |
| control and the etcd client | 1.8 | |
| the fold on the server thread, estimated | 2 | cache misses; history and maps are under 0.3 |

The profile is flat. Folds make only 1.3 etcd commits per second, so fewer of them would gain nothing.

## One put per fold

A put sends a look-up and locators to every store node, and a fold of 64 MiB made eight puts. A put of over 200 ms halved the next ones, down to
60 per fold, so in a large cluster latency caused more messages and thus more latency. Now the store client bounds the payload in flight, and one put takes the fold.
It is slow only after 150 ms, plus 10 ms per node and 0.1 ms per block. A fold that lags still uses smaller puts, since throttled writes
are admitted as each ends. Claims last 2 to 4 s instead of 0.5 to 1, to cover the longer put.

## Attempts

Variants of one row ran side by side on tmpfs, on 12 processors of a contended VM, except that sequential writes alternated. No latency from them
means anything, so the p99 target was not checked.

| change | load, metric | before | after | verdict |
|---|---|---|---|---|
| [Small locators](../../store/decisions/small-locators.md) | 15,000 writes/s, server µs per write | 131, 132, 127 | 129, 131, 175 | Kept for their bytes. The last run had a p99 of 475 ms. |
| One put per fold | the same | 129, 131, 175 | 126, 129, 128 | Kept for large clusters. |
| Prefetching payloads and the locator cache | 20,000 writes/s, µs on workers and upload threads | 9.3, 10.7, 10.7 | 8.7, 9.5, 8.1 | Kept. |
| | ... on the servers | 122, 127, 128 | 122, 127, 121 | |
| | 1 MiB writes with TLS, MiB per CPU second | 82, 96, 87 | 82, 100, 99 | |
| Merging the puts of concurrent large writes (3974c09) | the same | 82, 100, 99 | 86, 97, 93 | Reverted. It may pay with many nodes. |
| `GOGC=400` for etcd | idle; with a status per second, in ms/s, one run | 114; 157 | 116; 159 | No gain. |
| ... and `GOMAXPROCS=2`, or 1 | | | 100; 146, or 81; 120 | Rejected: a large cluster needs more processors. |
| GMAC instead of HighwayHash for fragments | ns per 4 KiB, in separate microbenchmarks | 576 | 240 | Not adopted: a format change for about 1% of a large write. |

Large writes are as flat: tmpfs takes 22% of the nodes' time, TLS and socket copies 13%, and hashes, checksums and parity 10%.
With `unaligned`, the fold must read the previous version of each block, and the store thread takes eight times as long per write.

## The same upgrade on 64 disks

With 64 MiB written to each disk in 128 KiB requests over 32 s, one disk stored 62 MiB and 64 disks 163, in one run. Blocks meet the target of 1.2 times:
17,664 were striped against 17,120. **The total, at 2.6 times, misses it.** Each disk's history has 32 bytes per block, in three copies, which is 95 of the other 101 MiB.
The hashes of a write are inside chunks that also have its time, so no two chunks are equal. Sharing them needs hash lists as objects of their own,
cut by content since guests order and split their writes differently, and a collector that walks those. [That was built later](../../history/decisions/shared-hash-pages.md).
