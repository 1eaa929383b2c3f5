# Large writes

Date: 2027-01-08. Commit: da79101. Status: current.

With stripes, [the fragments are now the payload](payload-stripes.md). The rules below still apply, and so does the put by hash with three copies.

**Problem.** A payload is written six times, three in the log and three in the store, so a device that
writes 2.4 GB/s durably allows 400 MB/s of sequential writes. The target is 1,000 MB/s.

| option | device bytes per client byte | cost |
|---|---|---|
| Log everything | 6 | none |
| Compress before the log | 6 on incompressible data, 3 at 2× (4.5 if only the store compresses) | Up to 10 µs per block before the acknowledgement. Not built, because it cannot help the benchmark's data. |
| Acknowledge after a fold commit, with no log entry | 3 | etcd on the path of a write. Rejected. |
| **Put the blocks into the store, and log their hashes** | 3 | Hashing and a put before the acknowledgement; new collection rules |

## Keeping collection safe

Between the put and the fold, no root reaches the blocks. A grace period would be wrong for a paused
server, and a pin would cost an etcd write per request. Instead, after a cycle has begun and before it
sweeps, it has the references of every stream marked. Each rule has a test in
`tests/disk/stored_payload_test.cc` that loses blocks without it.

| rule | test |
|---|---|
| A live stream marks its unfolded references | `CycleHasLiveStreamsMarkTheirReferences` |
| The controller marks those of a fenced stream | `CycleMarksTheReferencesOfFencedStreams` |
| A put from an earlier epoch is not logged as a reference; its bytes are logged instead | `PutThatOverlapsTheStartOfACycleIsLoggedInFull` |
| A fold marks references from an earlier epoch, since it may drop them before the stream is asked | `FoldThatPrecedesTheMarkingMarksItsReferences` |

The price is that a cycle now waits until a dead server's stream is fenced, about five seconds.

## Who takes the path

A put waits for a store commit, and later writes on the connection wait for the put, because requests
are sequenced in order. A database that mixes large and small writes should not pay that. So an
attachment takes the path only for aligned writes of 256 KiB or more, after 16 MiB of them, and each
other write halves that count.

## Measurements

Commit 38795ae against its parent, alternately, on an otherwise idle 32-core virtual machine with one
virtual disk; `bench/compare_peers --no-ceph --seconds 5`, 1 MiB writes.

| job | metric | parent | 38795ae |
|---|---|---|---|
| 16 disks × QD4 | MB/s | 323 / 124 / 244 | 330 / 576 / 438 |
| | MiB per server CPU second | 58 / 36 / 47 | 59 / 101 / 93 |
| 1 disk × QD8 | MB/s | 295 / 323 / 201 | 206 / 159 / 359 |
| | MiB per server CPU second | 65 / 61 / 68 | 109 / 109 / 94 |

The medians gain 1.8× with 16 disks, and 1.7 to 2× per CPU second. The parent's rates are not even
sustained: its fold was behind at the end of each run. One disk at QD8 did not gain, and may have lost;
the runs overlap.

## Reaching the device's limit

Five nodes on 15 processors of that VM, single runs of 2 to 6 s, while compilers used the other processors.
[The put path](../../store/decisions/store-put-path.md#the-device) has the raw figures.

| change, cumulative | 16 disks × QD4, MB/s | 1 disk × QD8 |
|---|---|---|
| before: commits of 4 MiB, copied and written in 1 MiB pieces | 377, 301 | 318, 307 |
| Assemble the next commit, of up to 8 MiB, during this one's write | 270 | |
| Write it in pieces of 4 MiB | 481 | 287 |
| Keep the commit's buffer on huge pages | 505 | 395 |
| Messages of 1 MiB, and 8 MiB in flight per node | 406 | 407 |
| The same, with puts on loops of their own | 519, 478 | 398 |

A request has at most 254 segments, so a buffer of 4 KiB pages is split below 1 MiB whatever its size.
mimalloc had put the first 32 MiB of each thread on such pages.

**The target is missed, and the device is the limit.** During the run of 519 MB/s it took 1,869 MB/s; a
raw test appended 1,769 MB/s just before and 1,895 just after. At three copies that allows 590 to 630 MB/s.
The rest went to each connection's first 16 MiB, which pass through the log, and to filling new log files.
1,000 MB/s needs a device that appends 3.1 GB/s, or one device per node. One disk at QD8 is bound by its
latency of 19 ms, since each of a put's and an append's trips to the device queues behind five stores.

| not built | why |
|---|---|
| Overlapping a commit's write with the previous sync | The guess that this was the limit was wrong: one raw writer with a sync per 16 MiB gets 2,207 MB/s, and five get 2,171. Two extents in flight would also hide the difference between a torn write and damage. |
| Preallocating packs | 2,294 against 2,080 MB/s, within the noise: the cost is the host's first write to a block. |
| Recycling pack files | Overwrites run at 3.1 GB/s here, which is about the target. But only collection supplies such files, so a growing store gains nothing, and the garbage of a whole cycle would have to stay allocated. |
