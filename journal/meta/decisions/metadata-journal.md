# The metadata journal, and recovery from the loss of etcd

Date: 2027-01-10. Commit: b511932. Status: current.

The loss of three etcd members lost every disk, although every block and log was intact. The [rollback check](rollback-check.md) only refuses an older etcd.
A trial had rebuilt etcd from its keys and values alone: the exact keys lost nothing, and keys that were 1 s old lost 825 acknowledged writes, since log nodes drop a batch as soon as its fold is committed.
So the copy must be exact. [The architecture](../../../docs/architecture.md#the-metadata-journal) describes what was built, and `spec/metadata_journal.pml` models it.

## Options

| question | rejected | chosen |
|---|---|---|
| Where is the copy? | Periodic snapshots with pinned roots need a destination, lose their interval, and revive revoked grants. | Five nodes sync every change. |
| How does a holder learn of a change? | A read of the modified keys makes etcd visit every key. A push by the committer needs a second path for commits whose reply was lost. The existing watch ends at its first event, and costs a TLS handshake each time. | One streamed watch per holder. |
| Who waits? | The plan made commits wait, and of the readers only those that delete data or adopt an intent. A search found over a hundred calls that read etcd, and each new one would need that decision. | Every response waits, in the session. A read of existing keys waits only for their own revisions, which are nearly always known to be journaled. |
| What is exempt? | A flag at each call site. | The keys of nodes, the controller and the audit log, and a second store for the status and a node's registration. Pins and the start of the log and store wait, so they need no special case after a recovery. |
| When does a new node count? | Once its record is journaled, or every node has it. Two survivors of five could then never use their replacements. | At once. A recovery also counts the nodes of the administrator's configuration, to which `node add` writes a node before it can start. |
| How many copies? | Always three. A cluster of three would accept no command while one node is down. | Two until there have been five node records. The count includes removed nodes, so it never falls, and an older journal never asks for too few nodes. |
| Do draining nodes count? | Only while others do not respond. | Yes. A journal that has a removal has every earlier change, and a holder that has seen its own removal acknowledges nothing. |
| How does an absent node learn the count? | From its peers. A node with empty directories that starts first would find no peer, and begin a new cluster under the former prefix. | From a key of etcd, which is also the record that the import is complete. A node polls it only while it lacks etcd or the journal. |
| When do nodes restart? | At the seal, which would end the coordinator too. | When the count is published. Attached disks work until then. |
| Which keys are restored? | All but those of the open collection cycle. | All, in the order of their revisions. The new revision of `gc/epoch` ends the cycle, as a crash between its first two commits would, and the report of damage survives. New keys need no change here. |

Without enough nodes the command refuses, unless it is [forced](forced-recovery.md).

## Cost

`bench/production --erasure-coding --scenarios writes --rates 10000` ran alternately without and with the journal, on four cores of a saturated machine. The table has CPU time in ms per second, from `/proc` over 20 s, summed over five nodes and five members.
All threads of nodes, etcd and gateways took about 1,650.

| | without | with |
|---|---|---|
| the nodes' control loops, which hold and await the journal | 30.5, 35.6, 28.9 | 36.5, 40.7, 45.1 |
| the nodes' `http` threads | 21.8, 22.5, 21.5 | 24.0, 28.5, 25.9 |
| etcd | 161, 188, 170 | 167, 194, 191 |
| median latency of a write, in ms | 7.2, 8.1, 7.5 | 6.5, 6.8, 8.5 |
| its 99th percentile | 53, 70, 42 | 43, 89, 116 |
| idle nodes, of two clusters side by side | 60.9, 57.4, 61.5 | 58.1, 59.4, 59.3 |
| idle etcd | 58.2, 57.2, 59.6 | 58.6, 54.0, 56.2 |

So the journal added 0.9%, 1.0% and 2.5%, and nothing measurable to an idle cluster. Its cost follows the commits, not the writes. No write waits for it, but its syncs share the log's device,
and the 99th percentile was higher in two of three runs. The machine's load moved that figure as much between runs of one binary, so it needs a quiet machine.
An earlier comparison of the benchmark's totals at 5,000 writes per second showed only that noise.

## What failed

- **The restart destroyed the log's evidence.** With etcd and two of five nodes gone, the first whole-cluster test stalled in its third seed. A disk's owner was among the two, and the other three had restarted for the recovery.
  The absence of a batch counts only from a member that has not restarted, so the takeover would have waited for `lost_after`. A log node now stops, and passes its last synced position to its next process through the environment.
  That process proves an absence as its predecessor could, if its files reach that position and no other process ran in between. A file could not carry the position, since it would be rolled back with the log.
- **Removals waited for the journal at first.** Two survivors of five could then not remove a dead node, whose address its replacement needs. An existing test found it.
- **Replacements that had never started blocked a simulated recovery,** since the configuration lists them. No journal can prove that they hold nothing, so the refusal names them, and the simulator loses etcd only between replacements.
- **The simulator's auditor blocked a recovery.** It withholds commits that raise the uptime beyond what it has audited, and had read an uptime of zero from the empty etcd. Its bound now only rises.
- **A status came from a node with blocked ports.** The new random draws made `ControllerThatDropsLargePacketsIsReplacedAndRepaired` ask that node, which called the whole cluster unavailable. A command now prefers a node that is up in its own record.

## What remains

- A node that has yet to see cluster version 3 does not wait. For the moment between the upgrade and the next journaled change, a recovery could lack such a node's last commit.
- With a configuration that lacks a new node, a recovery would miss a change that only this node and two lost ones have, if no other journal has its record yet.
- A rolled-back node, or one whose last frame is damaged, counts as present. It matters only together with two missing nodes.
- A revision of another user of etcd has no event in the watch. A read then waits for 100 ms, until a holder has put `read_barrier`.
- Holders are chosen by id within each failure domain, and may share their hosts with etcd.
