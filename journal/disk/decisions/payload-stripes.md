# A large write is acknowledged from its fragments

Date: 2027-01-10. Commit: eb28399. Status: current.

## Problem

[A large write](large-writes.md) was put like a fold: a look-up, the fragments, the locators and the log entry, in series. The look-up and the locators went to nearly every node,
which was [286 packets per MiB on 64 nodes](../../bench/measurements/where-the-time-goes.md). A duplicate skipped the fragments, so its latency told a tenant that another had the same data (KI-60).

## Design

The fragments are the entry's payload, and the fold does the rest for many writes at once. [The architecture](../../../docs/architecture.md#large-writes) has the steps.
`spec/payload_stripes.pml` passes with 2.6 M states, and its six mutants fail.

| question | built | rejected |
|---|---|---|
| How does collection keep an unfolded stripe? | Its put marks cover the cycle of its epoch. A later cycle already asks every stream to mark, and the stream then publishes the blocks. The collector and the repair did not change. | A list of kept stripes in etcd is exact without any store node, but is a second kind of root. |
| Where are the bytes until the fold? | Only in the stripe. A read, a takeover and a fold that replaces the stripe share one path. The entry counts a quarter of its length against the backlog, which bounds a takeover's work at 2 GiB per thread instead of 8. | Keeping them in memory would spare the fold a read, but grows a sequential writer's memory, and leaves the takeover with a path that nothing else exercises. |
| Does a probe follow the fragments, as in a fold's put? | No. That probe finds a member that has lost its fragment, and has been repaired, before the others arrived. Such a member has restarted behind an offset of the writer, which ends the put session: the entry is degraded, and is folded at once. | A third round trip, with five more messages. |
| Who may drop a stripe of duplicates? | Only the writer's stream, after its commit, and only if that fold was the first to publish the entry. | Dropping any stripe that the fold did not choose: `DISCARD_SHARED_STRIPE`. A put of the next epoch finds its locator, while the copies that the fold chose are collected. |
| What if one block of 256 is a duplicate? | The fold reads the other 255 and puts them again, so each block is stored once. | Keeping a stripe with few duplicates is cheaper, but collection tolerates 10% of garbage for good. |
| What if the store fills? | A write takes the log unless a second copy of the unfolded stripes fits. A fold that is still refused keeps its duplicates, and uses the reserve of metadata. | |

A cluster with three copies has no stripe groups, so it still puts by hash, and KI-60 remains there.
Blocks that repeat within one write are stored once before the acknowledgement, which reveals only the writer's own data.

## Measurements

The machine was loaded throughout, so counts are more reliable than times. The builds with and without this change are otherwise b511932, and ran alternately on four processors.

| load | metric | by hash | payload stripes |
|---|---|---|---|
| 13 nodes with 8+3 on tmpfs, no TLS; 1 MiB of random data at depth 1, with its fold; idle cost subtracted | packets per write | 143, 146, 143 | 80, 81, 81 |
| | the nodes' CPU ms per write | 11.6, 8.9, 11.2 | 7.5, 6.5, 7.0 |
| | p50, ms | 7.4, 5.1, 7.6 | 4.6, 3.7, 4.0 |
| 5 nodes with 3+2 on ext4, TLS; 16 sequential writers of programs, 200 MiB/s; idle cost included | CPU ms of nodes and etcd per write | 10.8, 10.3, 10.5 | 9.8, 10.0, 8.8 |
| | sends; the nodes' wake-ups | 62, 65, 63; 63, 76, 67 | 50, 51, 52; 38, 43, 48 |
| | p50; p99, ms | 32, 19, 28; 162, 76, 98 | 39, 35, 18; 143, 162, 115 |

The latency of the second load did not improve; its processors and its device were nearly saturated. **The target of 4.0 ms per MiB is missed.** It came from a prototype whose data compresses three times as fast.
In a later profile of that load, LZ4 alone takes 27% of the nodes' 7.6 ms, the rest of the workers 10%, the store with its device writes 30%, the upload thread 17% and the server thread 14%.

With TLS on ext4, a duplicate of 1 MiB took 10.2 ms and new data 9.0, in one run of 100 each. The probability that the duplicate was faster is 0.41, where 0.5 reveals nothing.

## The threshold

A stripe costs every member a message, a sync and several wake-ups, which the log shares among all writes of a tick. The guess that writes of 16 to 256 KiB would gain was wrong.
These are single runs of random writes on five nodes with TLS and ext4, at 75 to 100 MiB/s:

| write, KiB | the nodes' CPU ms: log; stripe | wake-ups | device bytes per byte |
|---|---|---|---|
| 128 | 1.7; 2.5 | 10; 35 | 2.6; 1.2 |
| 256 | 3.3; 3.9 | 16; 43 | 2.7; 1.1 |
| 512 | 5.8; 5.8 | 25; 51 | 2.6; 1.1 |
| 1,024 | 11.1; 8.9 | 44; 57 | 3.8; 1.1 |

The workload of `mixed` with 250 disks at half its rate cost nodes and etcd 571 and 703 µs per request with a threshold of 1 MiB, 575 and 608 with 256 KiB, and 663 and 661 with 64 KiB.
So a lower threshold gains nothing beyond the noise, and a stored write also delays the later writes of its connection. **The thresholds are unchanged, and this change does not move the headline.**
A sequential writer keeps its 256 KiB, because the device limits it first.

Writes do not share stripes. By computation, 3% of the writes have 256 KiB or more, so a node of `mixed` has one in every 17 ticks of 2.8 ms, and a node of the target's density two per tick.
The stores already share a sync among the fragments that arrive together, and a shared stripe would be replaced for a duplicate in any of its writes.
