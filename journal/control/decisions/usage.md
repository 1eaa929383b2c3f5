# Usage is sampled into a ledger, and latency is measured with the loop's cached time

Date: 2027-01-10. Commit: 1ac9530. Status: current.

**Problem.** Nothing could be billed, and a disk that its rate limit held at a p50 of 321 ms had the same row as a healthy one of 1.1 ms.
Counting must add no clock read, allocation or look-up to a request, and no periodic write to etcd per disk.

## Latency

The NBD session stamps its input with the start time of the loop's iteration, which the scheduler has already read, and reports each success to the attachment with the same clock.
A completion is then a virtual call, a bucket index from the duration's three highest bits, and two additions. A read also updates the node's Prometheus histogram. The four histograms of a disk take 1.6 KiB.
A request that arrives and completes within one iteration counts as under 4 µs.

The queue depth is the sum of the latencies divided by the time, which needs no counter of running requests. Its weakness is that a disk whose requests all hang looks idle.

The first idea was that the latency would reveal throttling. It does so only in part: the session waits for the rate limit before it reads the next request, so the rest of a deep queue waits in the socket, where the node cannot see its age.
The limiter therefore records each delay when it begins, and `throttled_fraction` is their union.

## Totals that survive a takeover

| option | verdict |
|---|---|
| Counters of reads in the head | The head already has exact sums of the writes, and those are used. A disk that only reads gets no fold, and would need one periodically. |
| The owner writes its counters to the disk's record periodically | 40,000 writes per period. |
| Only with the record's other changes | Free, and exact for a release or a move. A failure would lose all reads since the disk was attached. |
| That, and the controller samples all owners into pages of 500 disks per project | Chosen. A failure loses the reads of at most five minutes. An idle project causes no write, since byte-hours follow from a page's time and rates. |

After a failure the counter restarts from the record, below the last sample. Treating a lower value as a reset would miss the new owner's first reads, or all that the former had counted twice if a fenced owner still answered.
So a sample has the epoch, and the count continues from the value with which the first takeover after that epoch began (`control.usage_follows_epochs`).
At first only the current owner reported that value. Once the successor had released the disk, the record's total stood in for it, and up to as many of the successor's reads were omitted as the failed owner had served.
Now the acquisition writes it into the record, which keeps the last eight distinct values. One would fail with two takeovers between two samples (`CountsRecordedReadsBetweenTwoTakeoversThatNoSampleSeparates`).

A query runs the same code as the controller for one project, and commits before it answers. A first draft added live counters to the stored ones without a commit, but a failure could then lower a total that a billing program had already seen.
Every commit compares the first page, so that two nodes cannot add one disk to different pages. A query reuses a sample that is under a second old, which bounds what a tenant can make etcd write.
