# The sustained rate on 13 machines

Date: 2027-01-10. Commit: a05eeecb. Status: recorded.

**Questions, written before the machines were rented.** One machine has no round trips of milliseconds, one device, and too few processors for 13 nodes at their limit.

1. Which rate do 13 separate nodes sustain while they collect, with c9a4ca6 and with the bug fixes since, and where does the time go?
2. After each large change of the coordination, what is the next bottleneck?
3. On the same machines, how does the final code compare with c9a4ca6 through several cycles?

Thirteen nodes are the fewest with 8+3 stripes. Four load machines keep three times the sustained rate from saturating the clients.

## Method

A model ran these. Each machine has 4 virtual cores. Five of the nodes' machines also run etcd, and each load machine runs nine gateways and one shard of the load.
The cluster has TLS, 8+3 stripes, a `retention` of 60 s and a `cache_size` of 64 MiB. A node's log, store and etcd member share one ext4 file system of 8 GiB on a loop device.
The network is a user-space tunnel on the same cores, with a round trip of 2 ms or more. Processors can differ twofold, and their hosts withhold time, so only runs on the same machines compare.

    varve bench --workload production --disks 600 --disk-size 100G --fill-size 8M --overwrite-percent 100 --read-percent 30 --queue-depth 128 --corpus PROGRAMS --rate RATE

Every run has a new cluster, and its figures begin at second 90, when history expires. Beside the load, 36 quiet disks send 10 requests/s each, and compare every read, their contents and five past states with a model.
Every machine sampled its processors, threads, network and device, and the node's metrics, each second. Latencies count from sending.

## Before

**The limit.** Plain TCP among the 13 nodes carried 470 MB/s per node (325 to 709). A node must receive 2.03 bytes per client byte, so the network allows 97,000 requests/s of 31 KB without collection.
At c9a4ca6's 0.5 copied bytes per compressed written one it is 85,000. But the tunnel and the kernel need about a core per 120 MB/s of these small messages, so the four cores allow at most 45,000, even if Varve took one.
And the devices hold 92 GB, of which 60 s of history take 1.8 GB per 1,000 requests/s. **So space ends this benchmark at about 40,000 requests/s.**

| one run each | c9a4ca6, 12,000/s for 300 s | c9a4ca6, 24,000/s offered for 220 s | a05eeecb, likewise |
|---|---|---|---|
| requests/s; never sent | 12,000; 14 | 17,700; 0.94 M | 18,700; 0.68 M |
| share of the time with a sweep or copying | 77% | 78% | 69% |
| writes/s between cycles; in the sweep and copying | 8,400; 8,400 | 20,200; 10,900, and down to 5,600 | 16,400; 12,000, and down to 7,700 |
| write p99, likewise, ms | 115; 502 | 14,700; 19,100 | 17,500; 17,500 |
| writes; reads: p50, p99, ms | 16, 422; 12, 97 | 89, 17,500; 22, 5,700 | 68, 16,100; 24, 5,700 |
| quiet disks' writes: p50, p99, slowest | 13, 61, 7,200 | 19, 104, 4,600 | 23, 115, 670 |
| longest stall | 2.3 s | 7.6 s | 3.6 s |
| half, 90% and all nodes had folded, s | 311, 311, 311 | 228, 228, 229 | 230, 234, 236 |
| computing, of a node's 4 cores: Varve; etcd | 0.70; 0.10 | 0.86; 0.12 | 0.91; 0.14 |
| sending: the tunnel | 0.42 | 0.47 | 0.47 |
| the loop device, other kernel threads and interrupts | 0.82 | 0.92 | 0.95 |
| withheld by the host; idle | 0.27; 1.62 | 0.24; 1.34 | 0.29; 1.19 |
| the store thread: running, waiting for a core | 26, 22% | 33, 30% | 34, 34% |
| the first server thread, likewise | 28, 23% | 32, 31% | 33, 35% |
| a device: busy; writes, reads and flushes per second | 55%; 1,600, 2,000, 840 | 60%; 1,500, 4,000, 790 | 68%; 1,800, 5,500, 910 |
| device bytes per written byte | 3.39 | 3.27 | 3.15 |
| a node sent; received, MB/s | 81; 92 | 112; 129 | 111; 129 |
| a write in the server; a commit on the log's device; a fold | 9.9 ms; 1.1 ms; 1.4 s | 16 ms; 1.6 ms; 1.8 s | 19 ms; 1.9 ms; 1.4 s |
| survivors copied, MB/s | 66 | 68 | 42 |
| stored GB: mean, most | 35.5, 41.7 | 51.7, 58.9 | 56.4, 65.6 |

These machines were faster than those on which c9a4ca6 had sustained 7,000 requests/s: it keeps up with 12,000 here. The bug fixes since cost no visible throughput.

**Why the last were last.** There is no tail among the nodes. In the overload, the hot disks' requests queue in the clients while folds lag, which they do only during copying.
A third of the processors and of the devices' time is idle even then. To copy 5 MB/s of survivors, a node reads 50 MB/s more, in 4,700 more requests per second.

One more run of a05eeecb is left out, since its samplers failed to start by the model's error. Its clients completed about 20,000 requests/s from second 0 on.

## After

Each rental had other machines. Every cell is one run; three alternating runs of both builds at one rate on quiet machines are **missing**.

### Second rental: the first changes

4ef81814 has the work-conserving device scheduler, the garbage budget, the upload window by rate and the stripes by lifetime.

| 32,000/s offered for 220 s | c9a4ca6 | 4ef81814 |
|---|---|---|
| requests/s; never sent | 17,000; 2.05 M | 25,600; 0.85 M |
| writes/s between cycles; in the sweep and copying | 24,600; 9,300 | 23,600; 17,400 |
| writes: p50, p99, ms | 251, 22,700 | 68, 5,700 |
| µs per request in nodes and etcd | 841 | 575 |
| a cycle; stored GB, most | not extracted; 69 | 38 to 49 s; 78 |

Space was now the limit. Near it, the threshold for copying fell to a tenth of garbage, packs were compacted before stripes were dropped, and an urgent compaction bypassed the scheduler, which raised quiet reads' p99 to 0.8 s.
The cycles therefore got longer when they had to be short. Four fifths of the reads during copying were those of dropping old locators.

### Third rental: the sustained rate

5c0eb862 fixes those, and batches collection's requests.

| | 32,000/s for 220 s | 42,000/s for 240 s, with 1,600 disks and 24 GB per node on its own disk |
|---|---|---|
| requests/s; never sent | **32,000;** 1,900 | 41,000; 0.25 M |
| share of the time with a sweep or copying; a cycle | 50%; 11 to 14 s | 67%; 69 and 90 s |
| writes/s between cycles; in the sweep and copying | 22,400; 22,300 | 29,000; 28,300 |
| write p99, likewise, ms | 126; 149 | 460; 548 |
| writes; reads: p50, p99, ms | 31, 149; 19, 126 | 106, 548; 58, 548 |
| quiet disks' writes: p50, p99, slowest | 26, 106, 323 | 77, 286, 824 |
| longest stall | 0.6 s | 1.3 s |
| half, 90% and all nodes had folded, s | 226, 227, 227 | 252, 253, 254 |
| computing, of a node's 4 cores: Varve; etcd | 1.04; 0.06 | 1.32; 0.07 |
| sending: the tunnel | 0.59 | 0.65 |
| the loop device, other kernel threads and interrupts | 0.97 | 0.83 |
| withheld by the host; idle | 0.08; 1.19 | 0.23; 0.84 |
| the store thread: running, waiting for a core | 36, 30% | 41, 38% |
| the first server thread, likewise | 48, 32% | 43, 37% |
| a device: busy; device bytes per written byte | 64%; 2.59 | 38%; 2.40 |
| a node sent; received, MB/s | 147; 177 | 185; 224 |
| a write in the server; a commit on the log's device; a fold | 21 ms; 1.9 ms; 0.6 s | 61 ms; 2.7 ms; 1.9 s |
| µs per request: nodes and etcd; gateways | 450; 78 | 439; 75 |
| survivors copied, MB/s | 21 | 20 |
| stored GB | **level at 66 to 67,** through nine cycles | **rising,** to 197 |

At 32,000/s, 47 GB are retained by computation, so 1.40 bytes are stored per retained byte. c9a4ca6 stored 1.73 at 12,000/s. The quiet disks' checks passed in that run, and were ended too early in the other.
4ef81814 had also completed 41,000/s with that much space, and its stored bytes rose too.

### Starved machines

The hosts of two later rentals withheld 15 to 21% of the nodes' time, and up to 60% of single machines'. On the fifth, the model had replaced the worst machine first.

| rental, build | offered | completed | write p50, p99, ms | longest stall | withheld | stored GB, most |
|---|---|---|---|---|---|---|
| 4, 4a67883f | 36,000 | 13,300 | 274, 35,000 | 17.5 s | 21% | 78, full |
| 5, c9a4ca6 | 15,000 | 11,700 | 115, 27,000 | 29 s | 15% | 58 |
| 5, 80800953 | 16,000 | 15,700 | 53, 387 | 1.4 s | 19% | 47 |
| 5, 80800953 | 22,000 | 20,200 | 53, 651 | 1.7 s | 15% | 55 |
| 5, c9a4ca6 | 10,000 | 8,200 | 97, 41,700 | 28 s | 20% | 37 |

The third row was meant to offer 32,000/s, but two of the four shards had not filled their disks in time, so 300 disks ran. One earlier attempt on the fourth rental hung in the model's measurement of TCP.
In these runs the model ended the quiet disks' checks too early; the one that finished passed. A run of c9a4ca6 was begun on each rental and stopped within minutes, unread, for lack of time.

The fifth rental's runs alternated on the same machines. There c9a4ca6 did not keep up with 10,000/s, and completed 8,200 and 11,700. The new build completed 1.7 to 2.5 times that, at a p99 below a second.

**The first row is a collapse.** Three nodes had half of their time withheld, and every phase of a cycle waits for the slowest node. Cycles took 74 and 79 s, the store filled, and writes fell to 3,300/s while they waited for space.

## Against the target

| | c9a4ca6 | now | target |
|---|---|---|---|
| requests/s that a run kept up with, on quiet hosts | 12,000 | 32,000: 2.7 times | 3 times; **missed** |
| ... against c9a4ca6's mean in an overload, where requests wait for 20 s | 17,000 to 17,700 | 1.8 times | |
| writes during copying, against between cycles, at 32,000/s offered | 38% | 100%, and 98% at 42,000/s | 70% |
| write p99, likewise, at a sustained rate | 4.4 times | 1.18 times | 1.25 times |
| recovery after four times the load | | not measured | 30 s |

Neither build's highest rate was searched for: c9a4ca6's is between 12,000 and 17,000, and the new one between 32,000 and 41,000. So the ratio is **between 1.9 and 3.4,** and its two ends come from different rentals.
32,000 is a third of the network's limit, and 80% of what the devices' space allows.

**What stands in the way.**

1. At 42,000/s the threads wait for a core as long as they run, and a write spends 61 ms in the server. The kernel and the tunnel take more than Varve, by the packet and the wake-up. [That cost](../../runtime/measurements/cost-of-wake-ups.md) has not fallen.
2. Collection is a series of round trips, which then each take tens of milliseconds. Marking takes 16 s instead of 4, a longer cycle leaves more garbage, and the next is longer still.
3. One slow node sets the duration of every phase of a cycle. No other node repeats its sweep or its share of the stripes unless it fails.
