# Stripes or copies by default

Date: 2027-01-09. Commit: 076c5ba. Status: current.

**Problem.** [Stripes](stripes.md) store fewer bytes than three copies, but a cold read can take a second round trip, and compaction uses the network.

**Method.** The `aged` scenario of `bench/production`, changed to 30% reads and caches of 32 MiB: five nodes with TLS on ext4, 8,000 requests/s, ten retentions of 12 s.
Both layouts of commit d672190 ran side by side on 12 processors and one device of a heavily loaded VM, so only their ratios mean anything.

| | three copies | stripes |
|---|---|---|
| node µs per write, with the reads: young; aged | 321, 329; 357, 386 | 363, 353; 412, 430 |
| device bytes per client byte: young; aged | 4.91, 4.95; 4.26, 4.7 | 4.33, 5.5; 3.39, 3.49 |
| stored MiB: young; aged | 1,796, 1,971; 3,360, 3,360 | 1,032, 1,021; 2,107, 2,046 |
| growth in MiB/s: young; aged | 30.7, 26.4; 1.1, -0.603 | 21, 21.5; 5.91, 5.32 |
| write p99 in ms: young; aged | 29, 17.9; 25.6, 15.2 | 40.8, 25.8; 26.6, 16.4 |
| read p50 in ms: young; aged | 1.99, 1.38; 2.14, 1.05 | 2.5, 1.61; 2.5, 1.26 |
| read p99 in ms: young; aged | 19.9, 10.6; 15.5, 7.87 | 34.1, 15.8; 17.6, 9.66 |

**Stripes are the better default.** They cost more CPU time and read latency here, but [space sets the size of a cluster](../../../docs/capacity.md), and there they need half as much.
They had not become level, so the aged figure understates their garbage. Copies remain a cluster setting, for small clusters that mostly read cold data.

[On 16 machines](../measurements/stripes-measurements.md#sixteen-machines), young stripes cost the same CPU time as copies and stored half. [Aged, with reads](#aged-on-sixteen-machines), they cost 12 to 18% more and stored 0.56 times as much.

`bench/soak` keeps its limit of 1.9, now relative to 5/3 instead of three copies. One run each, on a loaded machine:

| duration, retention | layout | space (limit 1.9) | memory growth (limit 1.1) |
|---|---|---|---|
| 20 min, 180 s | stripes | 1.74 | 1.06 |
| 7 min, 90 s | stripes | 1.72 | 1.06 |
| 2 min, 30 s, the shortest that it accepts | stripes; copies | **2.06**; 1.86 | **1.34**; 1.02 |

In the longest run the two nodes that are never killed still grew by about 4 MiB per minute. To look for a leak, one run of 8 minutes at 30 MiB/s, with 30 s of retention,
had jemalloc's heap profiler in place of mimalloc. In twelve profiles of the busiest such node the live heap was 119 to 372 MB, with a median of 187 in the first half and 180 in the
second, and between an early and a late one no caller had gained 2 MB. So the growth is probably the peak that a node's allocator keeps. That run also failed both limits, at 1.99 and 1.53;
a build shared the machine in its last third.

## Aged, on sixteen machines

**Method.** Sixteen rented nodes and eight clients with a gateway each, all of four cores, one etcd member, TLS, and a round trip of about 3 ms. Traffic passes through tunnels
that use the machines' cores, and the busiest host stole up to 1.2 cores of a node. The code is that of de58535. Each run had a new cluster with a `retention` of 16 s and a `cache_size` of 64 MiB:

    varve bench --workload fleet --disks 352 --disk-size 16M --images 0 --prefill --request-size 4K \
        --read-percent 30 --rate 48000 --queue-depth 128 --warmup 3s --duration 140s

The disks hold 5,632 MiB of data that LZ4 halves, 2.6 times what is written in one retention. The layouts alternated, two runs each, with the same seed in each pair.
Stripes were still growing at the end, so a third run of stripes lasted 290 s; copies had no third run. Young is the first 13 s, and aged is 70 to 140 s.
Cells list the runs in order. Percentiles are means over intervals of one second, unless they are of the whole run.

| | copies, young | copies, aged | stripes, young | stripes, aged | stripes, 140 to 290 s |
|---|---|---|---|---|---|
| node µs per request | 194, 169 | 192, 192 | 202, 179, 188 | 217, 216, 227 | 221 |
| write p50, ms | 10.9, 8.9 | 9.8, 9.2 | 11.1, 8.8, 10.9 | 11.2, 11.8, 11.1 | 9.8 |
| write p99, ms | 105, 59 | 39, 35 | 55, 33, 63 | 35, 49, 34 | 30 |
| ... in the median second | 34, 33 | 23, 23 | 25, 24, 36 | 28, 38, 27 | 24 |
| read p50, ms | 4.6, 3.7 | 3.9, 3.5 | 4.7, 4.0, 5.6 | 4.6, 5.1, 5.3 | 4.2 |
| read p99, ms | 99, 50 | 29, 25 | 55, 30, 59 | 31, 39, 31 | 29 |
| ... in the median second | 23, 24 | 16, 16 | 22, 21, 33 | 25, 28, 23 | 23 |
| stored GiB | 11.2, 11.5 | 21.6, 21.5 | 5.6, 5.8, 5.7 | 11.5, 11.6, 11.6 | 12.1 |
| growth, MiB/s | 180, 220 | -7, -5 | 74, 102, 108 | **23, 26, 20** | -1 |
| device bytes per written byte | 4.2, 4.1 | 4.8, 4.7 | 3.5, 3.1, 3.0 | 3.3, 3.2, 3.3 | 3.3 |
| MB/s that a node sends | 30, 29 | 30, 29 | 27, 23, 23 | 37, 35, 36 | 36 |

| p99 of the whole run, ms | copies | stripes |
|---|---|---|
| writes | 80, 60 | 37, 48, 38 |
| reads | 53, 36 | 35, 39, 34 |

Every read was verified, no disk failed or reconnected, and the longest stall was 0.72 s with copies and 0.57 s with stripes.

**The default stands.** Copies are level after about four retentions and stripes after about seven, at 0.56 times the bytes of copies, with 0.7 times the device writes.
Stripes cost 12 to 18% more CPU time, a fifth more network traffic and about 1 ms of read p50. Their p99 is worse in a typical second, but their tail over a whole run is no worse,
since copies exceed 90 ms about every eighth second. The cause of those outliers was not examined.

The young period is short and follows the prefill directly, which probably inflates its latency and CPU time. The ratios of aged to young CPU time,
0.99 and 1.14 with copies and 1.07 to 1.21 with stripes, may therefore understate the cost of age.

The same machines then served 48,000 writes/s on 2,560 clones of three images, with stripes and default settings, for 20 s after a warm-up of 12 s.
Two runs had a p50 of 10.1 and 10.1 ms, a p99 of 23.6 and 24.1 ms, and 123 and 124 node µs per write. The targets of 7 ms, 20 ms and 70 µs are **missed**.

## The condition for the default

Stripes became the default before their fault runs had all passed. Two then failed, one by [filling its cluster](../measurements/space-under-faults.md#a-fresh-seed-fills-the-cluster) and one in
[its scrub](../../testing/measurements/fault-runs-with-stripes.md#the-final-code). Both seeds pass now, but later runs failed their scrub or were undecided, so **the default is three copies again**. Revert that commit once they pass. Another argument for copies is the
[duration of a cycle](../../gc/measurements/collection-with-stripes.md#copies-per-write) under uniformly random overwrites.

**Stripes are the default again,** since [drop lists](drop-lists.md) collect them during outages and repair no longer fills a cluster.

## What an upgraded cluster gets

| option | verdict |
|---|---|
| A missing key means stripes, from cluster version 2 | Rejected. Reads would slow down without anyone's choice, and opting out needs a key that the nodes not yet upgraded refuse. |
| **A missing key means copies, and a new cluster's file has `erasure_coding = true`** | Chosen. An upgrade changes one thing at a time, and its file stays valid for 0.1.0 until the operator adds the key. |

The cost is that a file written by hand needs the key. Below four store nodes the setting has no effect, and stripes begin when the fourth joins.
