# Durable offsets are recorded before each root

Date: 2027-01-10. Commit: a46e5fb. Status: current.

## Problem

A node published its write mark every 10 s, so a shorter rollback looked like a restart. [The remedy](store-rollback.md) treated every restart as one: the peers
listed their recent puts from a journal, by logical timestamps, and the health was `degraded` until they had probed the node. That inferred a fact that nobody had recorded, and it failed where no peer was left to ask.
[Three short rollbacks](../bugs/three-store-rollbacks.md) left the health `ok`, and [a full owner](../bugs/full-single-node-keeps-health-degraded.md) could never finish the comparison.
A restarted node also deferred its sweep, and each duplicate cost a sync of the journal.

## Design

**Invariant: no root, and no dropped copy, relies on a copy beyond an offset that etcd has.** [The architecture](../../../docs/architecture.md#rollbacks) has the steps.
An offset is the write mark and the position of collection's put marks, of one process of one shard. `spec/durable_offsets.pml` was written first.

The first sketch put a vector of offsets into the fold's own transaction, and had every fold that overlapped any restart probe all its objects again. What was built differs:

| sketch | built | why |
|---|---|---|
| Each `ObjectWriter` collects the offsets of its responses. | Each client keeps one running maximum, and work only remembers its **put session**. | No offset passes through puts, retains, stripes or threads. The maximum also covers the large writes so far. |
| The vector is part of the root's transaction. | A transaction of its own precedes the root. | Once etcd has the offsets, the objects are as safe as committed ones. So creations, snapshots, intents, expiry and stripe compaction use one call, and concurrent roots share it. A fold takes one more etcd write. |
| Offsets are per store id. | They are per process. | A rolled-back store uses the same offsets again. Later writes would hide a rollback from a slow fold (`COMPARE_WITH_NEW_PROCESS`), and an offset of the lost history would make each later start report the loss again. |
| A fold that overlaps a restart probes again. | The restarted node publishes where it found the stores of its last eight processes. | An intact node in a restart loop costs a fold two reads and no probe, unless the recording falls into the three round trips of its start. |
| Compaction has the receivers publish their offsets. | It records them like a root. | One write instead of one per node. |
| An offset covers all earlier packs. | A start also requires the packs since the last list to be consecutive and sealed. | If one of several devices is rolled back, the newest pack can be intact. The peers' comparison had covered that. Found by reading, not by the model. |

The model passes with two restarts (1.6 M states, and 4.3 M with a large write and a takeover), and without the large write with three (11 M). Twelve mutants fail.
`ACCEPT_STALE_TABLE` shows that an old rule is still needed: another fold can record a put's first copy, and the repair of its loss can end before the second copy arrives.

**Large writes.** The log entry names the session in seven bytes of the reference that were zero. A fold probes the references of any other session, which includes all that a takeover recovers.
Until then the server reports degraded entries, and its status first asks etcd whether a store has started. A stream that awaits its takeover makes the health `degraded` too.
If the fold finds no copy of a block, no node can report that loss, so its commit requests a check of references, and the health is `degraded` until then. Logging the offsets themselves would add up to 6 KB to an entry of 8 KB.
The puts of fragments return offsets too, so a write that is acknowledged from an unfolded stripe needs nothing new.

**Stripes.** An intact member takes over the comparisons that its previous process had published as complete, instead of listing all its groups on all nodes.

**The upgrade** needs no version test. A request says that it accepts an offset, and between a new and an old program the receiver publishes its own before it responds, as it did below cluster version 2.
A node's first start with the new release reports a loss, since nothing says what its old process acknowledged. `restart_version` remains only for the restarts that old nodes report, which now make the holders compare whole partitions.

## Cost

- A record takes 25 to 29 bytes per node, and under 6 KiB at 200 nodes. At the 50 folds a second of that cluster, that computes to 50 more etcd writes and 300 KB a second. Not measured on such a cluster.
- A real short rollback now costs a whole repair, and so does each node's upgrade.
- While both releases run, each put between them waits for an etcd write of its receiver.
- After a takeover whose former owner is also a store node that is down, the fold reads the recovered large writes and puts them again.
- A pack that a full device has left without a footer looks like a rollback until the next list is saved.

## What the change uncovered

- The position of the put marks was published before it was durable, so a power loss early in a cycle made a node keep its garbage. It now advances only with a sync.
- A process that had loaded the marks of the current epoch counted every later location as marked, including those to which its own compaction moved dead fragments. The deferred sweep had hidden that.
  It now marks only what exists at its start (`RestartedNodeSweepsAtOnceAndItsCompactionKeepsNoStripe`).
- The check of a duplicate's locators lost their order, so a put could mark an obsolete stripe.
- Whether a cycle on full nodes ends early depended on a restart changing the partition table. It now reads `store/last_start`.
- `DeadStripeIsDroppedWhileNodesAreDownInTurn` passed with only 12 of 20 seeds, before and after this change, depending on when the group's leader was down. The test now takes the leader down last.
