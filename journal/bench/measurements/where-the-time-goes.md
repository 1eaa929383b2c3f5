# Where the time goes on 64 nodes

Date: 2027-01-10. Commit: de1f7e8. Status: recorded.

**Question.** One machine shows the CPU time of a request, but has no network, one device and five nodes. With the customer's 40,000 disks and 2,000 gateways, real sizes and 30% cold reads
on the target's 64 nodes, is the limit computing, sending, the devices or waiting, and how far is it from the hardware's? Only separate machines can answer that.

## Setup

Commit de1f7e8 with TLS, 8+3 stripes and caches of 256 MiB ran on 64 rented nodes of 4 virtual cores, with etcd on five more of 2. Forty machines of 4 cores each ran 50 gateways and one shard of
`varve bench --workload production --disks 40000 --disk-size 100G --fill-size 4M --corpus PROGRAMS --warmup 15s --duration 45s`. The counts of nodes, disks and gateways are the full size.
**The rate is not:** these machines' network is a user-space tunnel on their own cores, with a round trip of 2 ms or more, and no faster one was available. Processors can differ twofold. Each rate ran once.
Every machine sampled its processors, each thread's running and runnable time, its network, its device and the node's metrics every 2 s. All 4.8 M reads were right.

**The limit.** Plain TCP among the 64 nodes carried 326 MB/s per node (189 to 396), and a device wrote 2.1 GB/s. At 2× compression a node must receive 2.69 bytes per written byte
(1 from the gateway, 1 for the coded log, 0.69 for the stripe) and 0.5 per read byte, or 2.03 per client byte at 30% reads. So the network allows 160 MB/s per node: **330,000 requests/s** of 31 KB.
The cores that the tunnel would leave allow about 500,000 at the 211 µs of a minimal write path. For filling with large writes, 1.69 bytes must be received, which allows 12.3 GB/s.

## The table

| | filling 176 GB with 1 MiB writes | 60,000 requests/s for 60 s | 160,000 requests/s offered for 60 s |
|---|---|---|---|
| took; the limit | 76 s, and 54 s the second time; 14 s | kept up; 18% of the limit | 103 s for 8.1 M requests, until all were folded; 25 s |
| half, 90% and all machines had finished | shards: 66, 74, 76 s; then 46, 50, 54 s | the backlog was folded 12 s after the load | nodes had folded: 95, 99, 103 s |
| writes: p50, p99 | | 15.7, 85 ms | 0.6, 41 s |
| reads: p50, p99 | | 15.5, 72 ms | 0.3, 40 s |
| longest stall | | 0.8 s | **43 s** |
| of a node's 4 cores: Varve | 1.17 | 0.95 | 1.41 |
| ... sending: the tunnel | 0.54 | 0.58 | 0.68 |
| ... kernel threads, interrupts and the sampler | 0.71 | 0.80 | 0.79 |
| ... withheld by the host; idle | 0.26; 1.31 | 0.10; 1.54 | 0.27; 0.83 |
| the store thread: running, waiting for a core, waiting for work | 40, 30, 30% | 26, 19, 55% | 38, 37, 25% |
| the first server thread, likewise | 11, 18, 71% | 36, 22, 42% | 46, 34, 20% |
| a node's device was busy | 28% | 31% | 34% |
| a node sent | 46 MB/s, 10,500 packets/s | 54 MB/s, 9,600 packets/s | 109 MB/s, 12,700 packets/s |
| packets that nodes sent per request | 286 | 10.2 | 6.2 |
| a write in the server; of that in the log's device | 33; 2.2 ms | 11; 0.9 ms | 170; 6.2 ms |
| a fold | 0.7 s | 1.1 s | 10.8 s |
| unfolded bytes | 4 GB at the end | level, at most 7.5 GiB | 24 GiB, growing to 82 |
| an etcd member, of 2 cores | 1.06 | 0.60 | 1.19 |
| a gateways' machine: gateways; idle cores | 0.52; 2.9 | 0.49; 2.6 | 0.71; 2.2 |

The overload completed 131,000 requests/s, but folded only half of its writes meanwhile. So about **67,000 requests/s are sustainable, a fifth of the limit.** One minute of the harder target's
2.1 M requests/s would take these machines 32 minutes, against a limit of 6.5.

## Why the last were last

The tails are short: 2 to 4 s from 90% to the last machine. Two or three nodes served no disk, because the controller had found them slow; that costs 4%.
While filling, a node's write latency followed the time that its host withheld (correlation 0.69). Under the mixed loads it followed the node's own number of writes (0.60 and 0.78).
The 43 s stall is not a machine's: requests queued behind the bound on unfolded data, which admits writes at full speed until it is reached.

## What follows

1. **The machines are busy with packets, not with bytes.** The nodes sent a sixth to a third of plain TCP's bytes, yet the tunnel and the kernel took as many cores as Varve. Their threads waited for a core almost as long as they ran,
   although cores were idle, because every hop is a wake-up. So give each less to do: fewer messages per request.
2. **A large write costs 286 packets,** since its look-ups and locators go to nearly every node. That grows with the cluster, and five nodes hide it. Acknowledging it from its fragments, and batching the rest in the fold, comes first.
3. **The fold saturates before the log,** and the overload then reaches clients as stalls of tens of seconds. Writers must be paced by the fold's progress.
4. **etcd takes over a core per member** with 2,000 gateways and 40,000 disks, and `cluster status` could not count 80,000 disks within its 3 s.
5. Neither the devices nor the gateways are near a limit.
