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

## Limits, and what was not built

- A store request helps only if its node is among the segment's five members. In a large cluster batches must do the work, which they can once ticks are shorter than a read.
- At 300 reads per second and node, with ticks of 2.8 ms, batches confirm under a tenth of the reads. Waiting for the tick would confirm nearly all, but add 1.4 ms and a sync to a read of about 1 ms.
- Starting every round only when the data is ready shares the most, but adds a round trip to a lone read.
- Heartbeats still pass through the RPC server's coroutines. The log's own code was under 3% of the nodes' time in `production`, so answering them inline was not built.
