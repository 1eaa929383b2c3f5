# All figures of the runs on 10 to 249 machines

Date: 2027-01-09. Commit: 328c6a4. Status: recorded.

[The documentation](../../../docs/fleet.md) keeps the main figures of [these runs](fleet-packets.md).

A machine has 4 virtual cores, of which its host withheld 0.2 on average and up to 1.5. The network is a user-space tunnel with a round trip of 3 ms, under CUBIC.
It uses the machines' own cores, and speeds vary by a factor of two between machines and between days. etcd had five machines of its own. The first two sections
are from one set of machines, and the last two from [an earlier build](fleet-with-stripes.md) on others.

## 40,000 disks

```sh
varve bench --workload fleet --disks 40089 --disk-size 100G --images 30 --fill-size 16M --request-size 4K --read-percent 2 \
  --rate 1561230 --queue-depth 128 --warmup 20s --duration 65s --history FILE --connect SOCKET   # and the options of a shard
```

Each machine ran a node, a gateway that prefers it, and one [shard](../../../docs/benchmarking.md#several-client-machines). The two that were destroyed, after 25 s, had their
gateways and shards on two more. The data compresses 2×. A collection cycle began after 41 s, but reached its marking only as the load ended. There was one run.

| | target | measured |
|---|---|---|
| creating the images and clones, and attaching | 2 min | 30 s |
| acknowledged writes/s, of 1.530 M offered | 1.5 M | 1.530 M; 1.49 M in the slowest second |
| p50, p90, p99, p99.9 from the due time | p99 of 105 ms, three times plain TCP's | 12.5, 33, **109**, 623 ms |
| the same for plain TCP with the same bytes, for 30 s without a fault | | 3.8, 8.7, 35 ms, 7.5 s |
| longest stall | 1 s | **1.2 s** for the destroyed machines' disks; 0.96 s for all others |
| unfolded GiB at the start, at most, at the end | level | 22, 32, 27; it varies between 18 and 32 without a trend |
| verified | all | 3.3 M reads, 130 M writes, 2,490 restores |
| µs per write: node, etcd, gateway | | 98, 5, 41 |
| per node | | 50 MB/s and 3,600 packets/s sent; at most 3,300 connections and 1.4 GB of RAM |
| etcd | | 240 proposals/s and 49 MB; 1.4 cores and 0.8 GB per member |

The median shard's p99 was 57 ms. The worst, 2.2 s, was on the machine that lost most CPU time. The destroyed owners were fenced after about half a second, and their
gateways had resumed all 322 disks after about 0.9 s. One healthy node was fenced in the warm-up.

Plain TCP sent a message every 2.8 ms to each of two peers, timed like an append, and the remaining bytes in messages of 128 KiB to random peers.
It neither encrypts nor syncs, and cannot avoid a slow peer.

## Scaling

`varve bench --queue-depth 32 --warmup 15s --duration 30s` wrote unique data to 16 disks per node, through a gateway on each node. Each size ran twice from an empty cluster,
and a collection cycle fell into each run. Plain TCP kept 32 messages of 128 KiB in flight to random peers.

| nodes | writes/s per node | against 10 nodes (target 80%) | folded | p50, p99 in ms | MB/s sent | plain TCP, MB/s |
|---|---|---|---|---|---|---|
| 10 | 13,200; 13,700 | | 13,000; 13,200 | 34, 97; 34, 88 | 158; 166 | 267; 290 |
| 40 | 14,900; 14,000 | 107% | 14,600; 13,700 | 29, 107; 32, 104 | 195; 184 | 266; 277 |
| 150 | 12,600; 12,300 | **93%**; 90% of the folded rate | 12,100; 11,600 | 36, 113; 38, 108 | 158; 153 | 182 |

At 150 nodes the backlog stayed between 27 and 35 GiB until the cycle marked, and rose to 44 and 50 GiB in those last 5 s.

| nodes | bottleneck |
|---|---|
| 10 | The log's transfers, which queue behind fragments in the tunnel. With 512 writes in flight per node, a write takes 30 ms in the server, of which the device takes 2. The node uses 0.9 cores. |
| 40 | The same, at 70% of the bytes of plain TCP. These machines lost less CPU time than the first ten. |
| 150 | The tunnel's capacity, which is a third lower than among 10 machines. Varve sends 85% of the bytes of plain TCP. |

## Boot storm

On 40 nodes, 5,000 clones of a 64 MiB image took 1.02 M reads/s through gateways (`--workload boot-storm`). The busiest store node got
**1.43 times** the mean of requests, against a limit of 2. When each clone read only 1.2 MB, which lies in few fragments, it got **2.3 times**.

## Maintenance under load

41 nodes served 5,376 disks and 123,000 writes/s of the first workload, from gateways on 14 other machines. No client saw an error, and
`bench check` passed for 16.6 M writes.

| phase | time | highest p99 of a second | fullest node against the mean afterwards |
|---|---|---|---|
| none, for the last 25 s | | 27 ms | |
| `cluster gc` | 7 s | 36 ms | 1.08 |
| one machine destroyed | a stall of 1.1 s | 680 ms | |
| repair after `node remove` | 15 s | 82 ms | 1.10 |
| a node joins and gets 1.0 GB | 37 s | 66 ms | 1.08 |
| `node drain` | 11 s | 39 ms | 1.07 |
