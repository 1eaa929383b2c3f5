# From 10 to 249 machines

Date: 2027-01-08. Commit: 65fb36f. Status: superseded by [fleet-with-stripes](fleet-with-stripes.md).

The aim was 40,000 disks and 1.5 M writes/s. Runs 1 to 21, on 8-core machines, reached 1.22 M/s in
plaintext, and used about 590 core-hours. [Runs 22 to 38](#reaching-15-m), on 4-core machines, reached 1.53 M/s
with TLS and gateways, and used 580. Every obstacle but the network itself was a feedback loop that turns a
brief overload into a lasting one, and five nodes or the simulator had shown none of them.
[The results](figures-of-af1c1a6/fleet.md) describe the rented virtual machines.

## The network

| plain TCP, from Python | per machine | latency p50, p99 |
|---|---|---|
| one 4 KiB request at a time | | 2.0 ms; worst 27 ms |
| 10 machines, all to all, 32 KiB in flight per pair | 25 to 102 MB/s | 2 to 9, 14 to 28 ms |
| the same, 1 MiB | 158 to 374 MB/s | 21 to 52, 78 to 188 ms |
| 202 machines, 40 peers each, 64 KiB | mean 130, least 34 MB/s | 14, 94 ms |
| the same, 256 KiB | mean 196, least 124 MB/s | 49, 124 ms |

A unique write sends 23 KB between nodes, so 1.5 M/s on 204 nodes needs 170 MB/s from each, the slowest
included. The plan had assumed 300 MB/s. A p99 of ten round trips was out of reach even for plain TCP.
I should have measured this first, and at full size before the last minute.

## Runs 1 to 21

The workload is `fleet` with 4 KiB requests and TLS, unless noted. Runs 1 to 9 had clients on two machines
of their own, and later ones on the nodes. Runs 2, 4, 6 and those from 12 used CUBIC, the others BBR.

| | nodes | what | offered, acknowledged writes/s | outcome |
|---|---|---|---|---|
| 1 | 10 | unique, queue depth 32 | 100,000; 77,000 | 37 ms in the server; the check passed |
| 2 | 10 | the same | 100,000; 77,600 | no change |
| 3, 4 | 10 | log pipeline depth 8, queue depth 128 | 100,000; 90,700 and 94,000 | the backlog grew to 2 GiB |
| 5, 6 | 10 | the same, fold paced at 60 MB/s | 100,000; 87,800 and 92,000 | level backlog, no better latency |
| 7 to 9 | 10 | a lower rate | none | my script started them too early or too late |
| 10 | 40 | 7,400 disks, gateways | none | **etcd collapsed** while disks were created |
| 11 | 40 | the same, etcd client fixed | 235,000; 146,000 | **takeover cascade**; every disk failed after 120 s without progress |
| 11a | 40 | with the takeover quota; 8 of 38 shards were late | 186,000; 184,000 | stable; the busiest node had 2.05 times the mean |
| 12 | 40 | compressible, balancing by node, repair, join, drain | 196,000; 195,900 | the check passed |
| 13 | 40 | boot storm | none | a repeated option in my script |
| 14, 15 | 40, 10 | uniform, closed loop | 306,000; 62,300 | the clients' reports of run 14 were overwritten before I copied them |
| 16 | 206 | 40,000 disks, gateways | none | clones created in about 20 s; **attaching thrashed** |
| 17 | 206 | plaintext, staggered shards, two machines destroyed | 1.51 M; 0.61 M | the tunnel saturated; no check |
| 18 | 204 | plaintext, local attachments, two destroyed | 1.57 M; 1.22 M | the check passed |
| 19 | 202 | boot storm, plaintext | 5.4 M reads/s | |
| 20 | 202 | uniform, closed loop, plaintext | 1.14 M | |
| 21 | 202 | run 18 with unique data | none | an invalid `--fill-size`, and no budget to repeat it |

The one check that started after run 11 reported a lost write. It ran from 10:09:13, against the emptied
cluster of the next run, which had created disks of the same names at 10:09:06. So run 11 is unchecked.
Later runs had distinct seeds.

Runs 14 to 21 used the code of the commit "Start merges under the fold's epoch instead of reading it for
each", as it was before rebasing onto the pacing of folds. That pacing and the gateway's bounds below first ran
in run 22.

## etcd under a burst

Thirty-eight nodes each created 64 disks at a time. Once etcd took 150 ms, every read was hedged to all
five members, every slow commit started a probe of its own, and every cancelled request closed its
connection. Connections per member rose from 700 to 7,900, the members spent their time on TLS handshakes,
and in one minute 67,000 proposals wrote 5,000 keys.

Changed together, so their separate gains are unknown: the hedge delay is four times the mean latency;
stalled commits share a probe; a cancelled request finishes on its connection; a loop has one batch of
gets and eight commits in flight; creations share transactions (`CommitBatcher`). The 7,400 disks were then
created in about 5 s. Coalescing the reads that pass through the Raft log then cut attaching them from
15.4 to 7.1 s, in a run that also changed to CUBIC.

Two more were found by reading the code. Every loop listed all node records after each change of one,
240,000 records at 220 nodes; watchers now read only modified keys. And every layer merge read the
collection epoch. I blamed that for 13 to 28 reads per node and second and removed it, but the figure
follows the gateways: 2 to 4 with direct clients before and after, and 37 in run 17. No gain was measured.

Most of the remaining 8 to 12 commits per node and second appeared to be stand-ins that record a
partition, hand it off and release it, over and over while an owner is slow.

## The takeover cascade

One stream stalled for 400 ms and was taken over. Its 175 disks went to all other nodes, each of which
recovered the stream, while every stalled attachment opened a TLS connection to ask about its owner. That
made more streams stall: 82 were fenced in 8 s. Three minutes later, and without load, retries still kept
etcd at 5,800 proposals a second.

| option | |
|---|---|
| a longer `owner_timeout` | slows every failover, and only moves the threshold |
| each thread backs off after the takeovers that it has seen | at 200 nodes, many threads see none |
| **a quota in etcd: two nodes per 10 s get 400 ms, others 3.2 s** | chosen; one read, and one commit per node |

A gateway also checks at most four responsive owners at a time. Run 11a fenced at most two streams per 10 s
and kept its throughput. The price: on machines this noisy, false takeovers use up the quota, so a real
failure can stall for over 3 s. The longest stalls of runs 11a and 12 were 5.0 and 3.4 s.

## Balancing

I had expected busy threads to reveal skew. They stayed under 60% while the networks of nodes with twice
the mean load saturated, so the balancer moved almost nothing. It now also evens out the request cost of
nodes, and counts a node whose writes queue as 1.5 times as loaded. The busiest node went from 2.05 to 1.20
times the mean. The slowest machines still took 90 s to shed enough disks.

## Gateways at 206 nodes

Each gateway opened 128 attachments at once. Its handshakes delayed its own pings, so every node seemed
silent after 250 ms and the attempt began again elsewhere; the timeout grew only after a round through all
206 nodes. libcrypto took 67% of a node's CPU. In run 17 the rate was half that of run 18, at 17,000 packets
a second per node for 2,900 writes. With 200 slow servers a gateway sends up to 4,000 pings a second; that
they were a large share is an inference, since I did not count them.

A gateway now opens 16 attachments at a time, lengthens the timeout with each attempt, and shares 320
pings a second. With these, attaching under TLS finished in run 33.

## What did not matter

- Run 11a cycled every 9 s through log pipeline depths of 2, 8 and 16, with and without a paced fold. The
  p50 was 25 to 75 ms in every setting, so I kept none of them.
- Messages of a fold stay at about 15 blocks at 204 nodes with slices of 1,024 blocks. Larger slices were
  already sent in parts of that size, so I lowered the bound from 4,096, which only shortens the bursts.

## Reaching 1.5 M

All runs have TLS, and a gateway per node that prefers it. The workload is `fleet` with compressible data
and 160 disks per node, unless noted; `uniform` is the closed loop of the scaling table.

| | nodes × cores | what | offered, acknowledged writes/s | outcome |
|---|---|---|---|---|
| 22 | 10 × 2 | four runs, at two rates, with and without log compression | 61,000 and 98,000; 31,000 to 37,000 | out of CPU, then a takeover cascade. My script wiped three of them before they had ended. |
| 23 | 10 × 4 | the same four | 61,000 and 98,000; all, or 97,200 | see the next table |
| 24 | 100 × 4 | two runs | 608,000; 480,000 from 78 shards | I left too little time to attach: all shards of the first were late, and 22 of the second |
| 25 | 10 × 6 | `uniform` | none | my script restarted etcd under it |
| 26 | 10 × 6 | two destroyed | 61,000; 61,000 | a false takeover; a stall of 9.1 s |
| 27 | 10 × 6 | `uniform` | 96,300 | no faster than 4 cores |
| 28 | 10 × 6 | two destroyed; a gateway resumes 16 disks at a time | 61,000; 60,900 | a stall of 2.8 s, at 80 resumptions a second, so I raised that to 64 |
| 29 | 249 × 4 | two destroyed | 1.53 M; 0.79 M from 128 shards | **etcd was saturated**, and 121 shards were late; the others' check passed |
| 30 | 10 × 4 | `uniform`, then `fleet` | 122,900; none | the build had failed, so this was run 29's binary; the second started late |
| 31 | 10 and 40 × 4 | `uniform` | none | started late |
| 32 | 40 × 4 | two destroyed | 245,000; 244,900 | p50 14 ms, p99 79 ms, a stall of 1.9 s; the check passed |
| 33 | 249 × 4 | two destroyed | 1.53 M; 1.43 M | **a pause of the whole cluster, then etcd collapsed**; the check passed |
| 34 | 10 and 40 × 4 | `uniform` | 109,900 and 390,900 | |
| 35 | 249 × 4 | two destroyed | 1.53 M; **1.529 M** | p99 3.2 s; the check passed |
| 36 | 247 × 4 | `uniform` | none | started late |
| 37 | 247 × 4 | unique data | 1.53 M; 1.43 M | overloaded; the machines were destroyed only after the load; the check passed |
| 38 | 150 × 4 | `uniform` | 1,001,000 | 61% per node of the rate at 10 |

Runs 34 to 38 used one binary. It lacks only the commits of the following 20 minutes, and the
fallback for a log node that does not know compressed appends. A fixed start time cost six runs: copying
the programs takes 20 to 30 s, and I kept underestimating it.

**I had taken cores to be irrelevant,** because a node used under one. But the tunnel takes more than the
node: 2 cores collapse, and 4 are as fast as 6 or 8. So the money went into more machines.

| 10 nodes × 4 cores, one run each | sent per node | p50, p99 |
|---|---|---|
| 61,000 writes/s, log batches as they are | 89 MB/s | 10.9, 40 ms |
| the same, compressed | 64 MB/s | 9.1, 38 ms |
| 98,000 writes/s, as they are | 151 MB/s | 51 ms, 8.3 s |
| the same, compressed | 109 MB/s | 22, 184 ms |

Compression cost 0.02 to 0.04 cores per node. It is on only while a remote copy takes 1.5 ms longer than
the local one, and only on the wire, so the log's format and recovery are unchanged. It is the only change
whose gain was measured by itself; a run at 249 nodes costs 130 core-hours, so the others were made in two groups.

### Before run 33

| observed | cause | change |
|---|---|---|
| 7,400 packets a second at 100 nodes with messages of 12 blocks, against 4,100 at 10 | A put sent what it had after routing each 1,024 objects. | Slices of up to 4,096 blocks leave as one message per node, 32 messages at a time. |
| 17 to 20 commits per node and second under overload | Stand-ins recorded and released partitions. | A busy stand-in keeps a partition for 30 s after its last write. |
| A healthy node was fenced 1.4 s after two others died. | Probably the gateway's report of the dead owner's silence, which shortened the probe of the new owner to 100 ms. | Silence counts only if it is recent and the disk has not just been taken over. |
| etcd used 4.5 cores per member, and some nodes got one commit per 3 s. | Each commit of a stream ended its watch, and a new watch is a TLS handshake. The hedge delay had grown with a slow member's latency. | Streams watch less often. Periodic refreshes keep their watch. One read per 3 s is hedged early. |
| Idle nodes missed probes, and `cluster status` listed healthy nodes as down. | 249 TLS handshakes in one turn, by inference. | Handshakes yield, and the status timeout grows with the node count. |

A gateway also counts any reply as an answered ping, and leaves an owner that answers other disks alone for 1 s.

### Before run 35

| observed in run 33 | cause | change |
|---|---|---|
| All writes paused for 2 s, with 18,000 packets a second per node. | Probably the first collection cycle opening its connections. Every put was then late, and each late message became up to 49 for stand-ins. | Beyond `4 + nodes / 64` suspected nodes, lateness waits up to 2 s more. Run 35 also ran one cycle before its load, **so this change is unproven against that trigger.** |
| Folds failed for 15 s, from the moment that a node was marked down. | About 1,700 watchers each listed all nodes. **My previous change made it worse:** each switch of the preferred member now made every watcher list again. | Watchers of a large prefix wait up to 25 ms per key. A watch stays on its member while that answers. The same event then cost etcd 1.2 cores for 6 s. |
| 13 false takeovers under load used up the quota. | 400 ms is within the noise of these machines. | The timeout is 100 times the log's latency, from 0.4 to 1.6 s. Run 35 had one, in its warm-up. Real failures now wait longer on such a network. |
| The slowest machine kept all its disks, with queues of 44 s. | It completed less than the mean, so it did not count as overloaded. A round also waited 35 s for its moves, and a repeated request moved a disk twice. | A congested node sheds a quarter of its load. A move is requested once and awaited for 3 s. |

### What remains

- **The tail.** Five machines still had queues of 15 to 25 s in run 35, which shrank only slowly. A move
  pauses a hot disk for a fold and then adds a network hop, so it helps little. Moving a disk without a
  fold, as a takeover does, is the next thing to try.
- **The stall.** Each of a dead node's 161 disks goes to a random node, which recovers the stream over new
  TLS connections. Sending them to a few nodes would probably be faster.
- **Scaling.** The packet rate is the same at 10 and 150 nodes, but the packets are smaller. I did not try
  larger folds, or placing each stream's blocks on fewer nodes, which deduplication by hash rules out.
- **Clients on other machines** were not repeated at this size; run 17 is the only figure.

## Boot storm and maintenance, repeated

Runs 12 and 19 predate most of the work on latency, and sends by reference (`vmsplice` and `splice`, only in
plaintext) had run only over loopback. Runs 42 to 45 used the commit "Unmap pages that a closed connection may
still deliver" on one set of machines, with etcd on five more with 2 cores. Runs 39 to 41 rehearsed the scripts with a
build from 20 minutes earlier. All used CUBIC, and cost 23 core-hours together. No run failed: shard 0 chose each start time once
the programs had been copied, and the others read it from there.

| | nodes × cores | what | offered, acknowledged writes/s | outcome |
|---|---|---|---|---|
| 39 | 5 × 2 | boot storm of 600 clones, plaintext | 382,000 reads/s | the busiest store node had 1.07 times the mean |
| 40 | 5 × 2 | `fleet`, plaintext, collection and repair | 11,760; 11,770 | 476 MB repaired in 28 s; a stall of 1.1 s; two false takeovers while the images were written; no time left for the join; the check passed |
| 41 | 5 × 2 | `uniform`, TLS, 4 s | 31,700 | |
| 42 | 40 × 4 | boot storm, plaintext | 2.80 M reads/s | p50 6.7 ms, p99 17.7 ms; the busiest store node had 1.33 times the mean |
| 43 | 40 × 4 | `fleet` on 7,400 disks, plaintext; collection, kill, repair, join | 150,000; 149,900 | p50 8.7 ms, p99 33 ms; **a stall of 1.6 s**; no false takeover; the check passed |
| 44 | 40 × 4 | `uniform`, plaintext | 389,800 | 0.51 cores per node; 62 µs per write with etcd |
| 45 | 40 × 4 | `uniform`, TLS | **337,300** | 0.81 cores per node; 107 µs per write without etcd |

- **Sends by reference** gave no wrong data and no connection error in run 43, whose 28.5 M writes were checked.
  Their gain was not measured by itself: runs 44 and 45 also differ by encryption.
- **Run 45 is 14% below run 34.** The machines differ, one collection cycle and the start of another fell into
  run 45, and its shards ranged from 3,500 to 14,000 writes/s. I did not run the old binary on these machines, so
  a regression is neither shown nor excluded. A write took 96 µs of node CPU, against 92 in run 34.
- **Repair** took 13 s for 1.65 GB, against 21 s for 1.4 GB in run 12. A busy node now reads 32 objects at a time
  instead of 4, but run 12 also had TLS and 30% more load. The cluster sent 47, 185, 269, 310, 284, 258, 160, 82, 35
  and 14 MB in successive seconds, so the start and the last partitions weigh on the mean of so short a repair.
- **`pending_partitions` overstates a repair.** It rose to 3,820 although 307 partitions had lost a copy, and stayed above
  zero for 27 s after the last byte. Probably stand-ins for the dead node kept their partitions for
  `stand_in_release_delay`; I did not confirm that. `under_replicated_partitions` and the health followed the copying.
- **The stall** was that of the killed node's 185 disks. The first takeover began 0.47 s after `SIGKILL`. All 39 nodes then
  recovered its streams, and its gateway resumed the disks from 0.64 to 1.55 s; see [What remains](#what-remains).
- **The new node** owned no disks when the load ended, 75 s after its start. The busiest server had 1.19 times the
  mean of writes, without the new node.
- One fold in each of runs 40 and 43 failed with "no store node has hash" just after a collection cycle, and was redone.
  That is [the intended path](../../testing/measurements/faults-on-real-machines.md), but the warning reads like data loss.
