# Stripes or copies by default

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

**Stripes are the better default.** They cost more CPU time and read latency here, but [space sets the size of a cluster](../docs/capacity.md), and there they need half as much.
They had not become level, so the aged figure understates their garbage. Copies remain a cluster setting, for small clusters that mostly read cold data.

[On 16 machines](stripes-measurements.md#sixteen-machines), young stripes cost the same CPU time as copies and stored half. **An aged cluster with reads has not been compared there.**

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

## What an upgraded cluster gets

| option | verdict |
|---|---|
| A missing key means stripes, from cluster version 2 | Rejected. Reads would slow down without anyone's choice, and opting out needs a key that the nodes not yet upgraded refuse. |
| **A missing key means copies, and a new cluster's file has `erasure_coding = true`** | Chosen. An upgrade changes one thing at a time, and its file stays valid for 0.1.0 until the operator adds the key. |

The cost is that a file written by hand needs the key. Below four store nodes the setting has no effect, and stripes begin when the fourth joins.
