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
