# The full size, with collection

Date: 2027-01-10. Commit: 4a67883f. Status: recorded.

**Question, written before the machines were rented.** [Thirteen nodes](sustained-rate-on-13-machines.md) now collect at little cost. But folds, marks and estimates send messages to every node, and de1f7e8 sustained only
[a fifth of the limit](where-the-time-goes.md) on 64 nodes, without collection. Which rate do 64 nodes with 40,000 disks and 2,000 gateways sustain while history expires, and through the loss of two machines?
The answer needs those counts: 64 machines for nodes, five for etcd, and 40 for the gateways and the load.

**Answer.** The clients completed all 100,000 requests/s for 420 s, also through the loss. **But that rate is not sustained:** collection fell behind, and the stored bytes rose to the end.

## Setup

A model ran this once, with [the machines and method of the 13 nodes](sustained-rate-on-13-machines.md#method), but with caches of 256 MiB, and 24 GB per node on the machine's own disk. The retention was 60 s.
Each load machine ran 50 gateways and one shard, with `--disks 40000 --fill-size 4M --rate 100000`. Two machines were destroyed at second 216, and their nodes removed at 233 and 235.
Plain TCP was not measured again. At the 326 MB/s per node of the earlier run, the network allows 330,000 requests/s without collection.

| | seconds 90 to 215 | seconds 215 to 420, after the loss |
|---|---|---|
| requests/s; written MB/s | 99,975; 2,180 | 99,950; 2,180 |
| writes; reads: p50, p99, ms | 14, 97; 12, 97 | 22, 194; 22, 274 |
| write p99 between cycles; in the sweep and copying | 68; 163 ms | no such time; 149 ms |
| quiet disks' writes: p50, p99, slowest | 13, 74, 254 | 21, 135, 518 |
| longest stall | 2.1 s | 1.5 s around the loss; 3.7 s in the 20 s of the removals |
| the shards had ended; half, 90% and all nodes had folded | | 426 to 432 s; 435, 436, 437 s |
| computing, of a node's 4 cores: Varve | 0.95 | 1.12 |
| sending: the tunnel; kernel threads and interrupts | 0.59; 0.86 | 0.64; 0.90 |
| withheld by the host; idle | 0.12; 1.46 | 0.14; 1.18 |
| the store thread; the first server thread: running, waiting for a core | 26, 21%; 33, 25% | 41, 29%; 31, 31% |
| a device was busy; device bytes per written byte | 32%; 2.50 | 36%; 2.73 |
| a node sent: MB/s; packets/s | 95; 11,600 | 116; 13,900 |
| µs per request: nodes; gateways | 587; 143 | 696; 152 |
| an etcd member, cores | 0.59 | 0.84 |
| a write in the server; a fold | 11 ms; 1.1 s | 17 ms; 2.3 s |
| stored GB at the end; RAM of the largest node | 565; 2.1 GiB | 899; 2.6 GiB |

No request failed, no client reconnected, and all 13.2 M reads were right. The quiet disks' check of their past states had not ended when the machines were returned, so it has no result. No scrub ran.
The repair took about 110 s, and the health was first `ok` again at second 363. It was `degraded` in two later samples, for a reason that was not recorded, and in one each during the fill and at the start of the load.

## Why collection fell behind

| cycle | seconds | references | expiry, marking, sweep and stripes, s | freed |
|---|---|---|---|---|
| 1 | 25 to 84 | 61 M | 9, 19, 30 | 5 GB |
| 2 | 113 to 179 | 85 M | 3, 30, 33 | 36 GB |
| 3, with the loss | 207 to 315 | 84 M | 2, 51, 54 | 26 GB by its end; its collectors went on for 25 s |
| 4 | from 315 | | 26, 30, **over 180** | nothing |

- About 1.7 GB/s were stored. With spare space, the budget lets stripes keep garbage, and a cycle every 90 s leaves 150 GB that await the next. The run was too short to show where that levels off.
- **The fourth cycle's sweep had not ended 140 s after the load,** with 0.6 cores busy per node. A profile of one node showed `LocatorScrubber::check_locators` and the listing of stripes.
  A sweep does that check of all locators only if a node reports an unrecoverable fragment, probably here of the stripes that were being written at the loss. It frees nothing meanwhile. This may be the cause of KI-95.

de1f7e8 sustained 67,000 requests/s on such machines, without collection, and had a write p99 of 85 ms at 60,000. Those were other machines, so the two runs give no ratio.
