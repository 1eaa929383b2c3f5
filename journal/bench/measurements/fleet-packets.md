# Packets and takeovers at 249 machines

Date: 2027-01-09. Commit: 328c6a4. Status: recorded.

## Problem

[The previous run](fleet-with-stripes.md#what-run-10-showed) had a p99 of 13.6 s and a stall of 10 s, and 150 nodes had 74% of the throughput per node of 10, with a growing
backlog. The network is bound by packets, and several steps send a message to every node. [The results](../../../docs/fleet.md) are now 109 ms, 1.2 s and 93%.

**The machines were also better.** Their hosts withheld 0.2 cores instead of 0.4, and plain TCP carried 182 instead of 115 MB/s among 150, with a p99 of 35 ms instead of 2.8 s
among 249. The scripts and the TCP program were rewritten, and the old binary did not run on these machines. So the share of the changes in that gain is unknown.
Only the last row below was measured by itself.

## Changes

The first seven causes were found by reading the code. The counts are computed for 249 nodes.

| cause | change |
|---|---|
| A mark task ends with two requests to every node, and a node ran up to 32 tasks however few marks there were: 16,000 requests per node and cycle. That fits the 8 s of doubled packets. | The smallest task grows with the node count, to 500,000 marks. |
| A fold that loses the race with an epoch retains its blocks in slices of 1,024, each with three requests to every node, on the server's loop. | Slices have 128 hashes per node, and large retains run on the upload loop. |
| A cycle made 256 streams fold at once, just before that race. | 32, or an eighth of them. |
| A cycle began after 4 GiB of growth, which this cluster writes in a second. | 1 GiB per node. The full run therefore had one cycle, late. A cycle's marking in the middle of such a run **remains unmeasured**. |
| A slow put halved the next, down to one block per message. Each stream also began with four small puts. | A put has at least about 64 blocks per node. Folds and the bound on unfolded bytes double between 32 and 64 nodes, which costs up to 512 MiB more per thread. |
| The first reads and puts opened hundreds of TLS connections at once. | From 17 nodes, a loop opens them in advance, one per 10 ms. |
| An overload multiplied by eight a lease that the same overload had lengthened. | The factor is four, applies to the base lease, and not to a node that is marked down. |
| In run 1, the three hot disks of a dead owner resumed 1.2 s after its recovery, and most others after 0.3 s. A history was replayed twice, and I attribute the rest to slices of 150 µs on a busy loop. | The acquisition uses the prefetched history, and slices are 16 times as long meanwhile. In run 7 all disks of an owner resumed within 0.5 s of the recovery. |
| A coded batch needs four fragments, but was hedged against the latency of its second. Eight small batches were in flight on a congested network. | The latency of the third; four batches while that exceeds four ticks. See run 3. |

Not tried: skipping look-ups after a sample finds no duplicate, since it would lose the duplicates of a small disk in a large fold; and merging a fold's metadata with its locators.
A fold still sends three requests to every node, so that term still grows with the node count. At 249 nodes a write cost 0.58 packets, against 0.48 at 40.

## Runs

All have TLS, stripes, gateways and 4-core machines. They cost about 225 core-hours, of which the full size took 105, with its start.

| | nodes | what | writes/s | p50, p99 in ms | outcome |
|---|---|---|---|---|---|
| 1 | 10 | `fleet`, two destroyed | 61,600 | 7.9, 193 | **a stall of 1.6 s**; plain TCP had a p99 of 9 ms; the check passed |
| 2 | 8 | `uniform` | 113,700 | 32, 96 | 13% of the batches were hedged, and the balancer moved disks away from their gateways |
| 3 | 40 | `uniform`, six times | see below | | |
| 4 | 40 | `fleet` | 245,800 | 7.9, 53 | The machines were not destroyed, since my call came too late. Plain TCP had 14 ms. **A stall of 1.2 s** on a machine that lost a core. |
| 5 | 10, 40 | `uniform`, twice each | 132,000, 136,700; 594,200, 560,600 | 29 to 34, 88 to 107 | stalls of 0.8 to 1.3 s |
| 6 | 150 | `uniform`, twice | 1,893,000; 1,846,000 | 36, 113; 38, 108 | In the first, two nodes had **stalls of 3.6 and 4.0 s**. |
| 7 | 249 | `fleet`, two destroyed | 1,529,900 | 12.5, **109** | **a stall of 1.2 s**; one false takeover, in the warm-up; the check passed |

Runs 5 to 7 share their machines, and have the code of the commit "Send fewer batches and hedges on a congested network". Run 3 alternated three variants, for 20 s each:

| | writes/s per node | KB sent per write | hedges/s per node | p99 in ms | longest stall in s |
|---|---|---|---|---|---|
| before | 14,500; 13,300 | 13.1; 13.5 | 17; 14 | 104; 127 | 1.4; 2.1 |
| the hedge delay from the third fragment | 13,200; 13,100 | 13.3; 13.4 | 6; 8 | 118; 124 | 2.0; 1.1 |
| and four batches in flight | 14,100; 13,900 | 12.3; 12.6 | 2; 3 | 96; 99 | 0.3; 0.8 |

The hedge delay alone gained nothing beyond fewer hedges. The balancer moved disks in four of the six runs, and the two without moves were the fastest, so the rates show no gain.

## What remains

- **The stall.** Detection took one lease of 200 or 400 ms, recovery 40 to 225 ms, and resuming 161 disks 0.2 to 0.5 s. The slowest request completed 0.3 s later, for an unknown reason.
  One successor takes all disks of a gateway, which doubles its load until the balancer acts 5 s later. Those two shards had a p99 of 0.8 and 1.4 s.
- **The p99** of a second was 60 to 230 ms before the fault. Seven of the ten worst shards were on machines that lost half a core or more.
- **A cycle still slows folds.** In run 6 they fell by a quarter and by half while it marked. At the end of run 7, the packet rate rose from 3,300 to over 4,300 a second, probably as the marking began.
- **Stalls under saturation** were longest on machines that lost no CPU time. Probably those reach the bound on unfolded bytes, and are admitted only as each large put ends.
- Runs 3 and 7 each logged that a sweep restored 2 to 4 locators on a node that had not failed. A sweep [does that by design](../../testing/measurements/fault-runs-with-stripes.md#a-scrub-that-restores-copies); which case it was is unknown.
