# Confirming reads with other traffic

Date: 2027-01-10. Commit: f61fe37. Status: current.

**Problem.** Every read waited for three members to accept a heartbeat that was sent after its arrival. One of them is local, so a read cost four messages and three or four wake-ups:
74 of 284 µs for a cold read at depth 1. Only reads that arrived during one round shared the next.

**What must hold.** A takeover tolerates two silent members, so no fewer than three can confirm a read, and each must speak after the read has arrived. Only the messages can be shared.

## The design

Reads are numbered. For each member the writer keeps the last read at whose arrival that member is known not to have sealed the stream. The third highest of those numbers is confirmed.

| evidence | why it counts |
|---|---|
| an accepted batch or heartbeat | The request was sent after the read had arrived. |
| a store response with the member's seal token | A process replaces this random 64-bit value before its log node answers any request of a recovery. Each acceptance returns it, so an equal token shows that nothing was sealed since. |

The token needs no state per stream on the store's thread, and no cluster version: an older node returns none, and gets heartbeats.

`ConfirmationSchedule` decides whether a read starts a round on arrival. It does not if the next tick's batch, or the round of the next read, is expected to finish before the read's data is ready.
A round on arrival leaves out the members to which a store request is under way. A read whose data is ready always gets heartbeats, so it never waits for a tick or for another node's device.

## Counts

Five nodes with TLS on tmpfs shared four cores with compilers, so only counts are comparable. Each figure is from one run of 12 s. The heartbeats include the local one.

| | heartbeats per read | TCP sends per request |
|---|---|---|
| 16 disks of 32 MiB at depth 1, partly cached: batches and later reads only | 2.0 | 5.9 |
| ... with store responses, and the round at the end of the read's iteration | 1.85 | 5.5 |
| ... **with store responses, and the round one iteration later** | 1.40 | 4.8 |
| `production` at 2,500 requests/s: batches and later reads only | 2.75 | 7.3 |

The first row's binary had no location hints, and the third ran at half the rate. The second row was a mistake: the fetcher sends at the end of an iteration too, so the round saw none of its requests.

## Silent replies

Added in commit c4d0344. The reply to a heartbeat woke the owner's loop, although it is useless until the read's data is ready. The loop now asks io_uring for one more completion per pending reply,
and for one fewer once a read has its data. So the replies and the data share one wake-up. Other input can wait until the reply arrives, so a round is silent only while rounds take under 1 ms,
and not after its hedge delay. One round in 16 is never silent, and supplies that estimate.

The member in the owner's own process needs no heartbeat any more: its token is read from memory. That saves a local request and a loop iteration.

| 1,500 cold reads per second of the fleet's sizes, three runs side by side | before | after |
|---|---|---|
| wake-ups of nodes per read | 4.39, 5.04, 4.46 | 4.20, 4.60, 4.05 |
| µs of nodes and etcd per read, with about 150 of idle cost | 643, 711, 695 | 630, 705, 648 |
| p50, ms | 2.6, 1.5, 2.9 | 2.6, 1.5, 2.9 |

The two changes were not timed apart. I expected to save one wake-up per read. The host was overloaded, so some replies already shared a wake-up, and some rounds probably took over 1 ms.

## Limits, and what was not built

- A store request helps only if its node is among the segment's five members. In a large cluster batches must do the work, which they can once ticks are shorter than a read.
- At 300 reads per second and node, with ticks of 2.8 ms, batches confirm under a tenth of the reads. Waiting for the tick would confirm nearly all, but add 1.4 ms and a sync to a read of about 1 ms.
- Starting every round only when the data is ready shares the most, but adds a round trip to a lone read.
- Heartbeats still pass through the RPC server's coroutines. The log's own code was under 3% of the nodes' time in `production`, so answering them inline was not built.
- Forwarding the store request through a second member would take three messages instead of four. It needs a response from a node that was not asked, and adds a hop to every read.
- A TCP acknowledgement from the member's kernel would wake nobody, but a proxy could send it.
