# Resumable collection

Date: 2027-01-08. Commit: b77051c. Status: current.

## Problem

A cycle had its roots in the controller's memory and its marks in the nodes'. It started over when the controller failed, and a
node that restarted skipped it. Under faults that recur faster than a cycle ends, nothing was reclaimed, and
[one run](../../testing/measurements/faults-on-real-machines.md) filled its cluster. At 200 nodes a cycle takes hours, so some restart is certain.

## Decision

| state | where it is saved | a restart costs |
|---|---|---|
| roots, and the restored layers that walks find | etcd, under `gc/work/` | reading the heads again |
| marks of the walk | each receiver appends them to a file, 8 bytes each, and syncs at a task's end marker | loading the file, and the tasks that were running |
| marks of puts and probes | another file, synced before the reply | nothing |
| progress of the sweep | the first file, by partition | one range of the index |

- The tasks are a function of the roots, and a task's id is a digest of its walks. A new controller computes the same ones and
  asks each node which end markers it has, so etcd sees no write per task.
- Long histories and large layers are split by key range. Each worker has about 32 tasks, of at most 64 M marks.
- Only a put or probe of an object that is older than the epoch writes a record. After a restart every newer location counts
  as marked, so unique data costs no extra sync.
- Saving the Bloom filters instead of the marks was rejected on paper: they are 26 GB per node at full scale, and each task
  changes all of their pages.
- A step waits for a failed node for a quarter of the cycle's age, within 2 s and 30 min. In the simulator a half made cycles
  too long, and an eighth left out nodes that were only restarting. The age counts only up to a bound that follows the
  number of references, since outages otherwise lengthen every later wait.

## Rollbacks

The marks of a walk are facts about fixed roots, so any prefix of that file is valid. The marks of puts are not: three owners
that are rolled back one after another would each sweep an object that a later root needs. A restarted node therefore sweeps a
partition only after [its peers have compared their recent puts](../../store/decisions/store-rollback.md) with it, which marks those. For older marks
each node publishes its count in etcd, and one that finds fewer in its file counts everything as marked for that epoch.

`spec/gc_epoch.pml` now has saved marks, restarts and a successor of the coordinator: 8.2 M states. `spec/gc_rollback.pml` has the
rollbacks. Its counterexamples showed that a peer must publish its own count before it ends a comparison, and must probe all owners.
[Safety rules](../safety-rules.md) lists the guards and their tests.

## Missing objects

Repair compares the copies that exist, so an object without any went unnoticed. A lookup for each reference would cost far more
than the cycle. Instead the sweep inserts the marked objects that it finds into a second filter. If that lacks a bit of the first,
the node lacks a marked object of that partition. If no node has them all and no repair is pending there, the next cycle looks up
each reference into that partition, and names the disks. `cluster scrub` has a cycle do so for all partitions.

## Idle disks and full clusters

- The merge of an attached disk was installed only by its next fold, so an idle disk kept what it had trimmed. Maintenance now
  installs it.
- Each cycle has the streams mark the objects of their unpublished folds and merges, so frequent cycles no longer restart those.
- A trim needs no block, so a full cluster accepts it, from the reserve for folds.
- `disk delete` no longer needs a fold: the deleted disk keeps its owner until there is space. A purge or an undelete before
  then fences that owner's stream.

## Measurements

Five rented 8-core machines with TLS held 102 M small blocks, 61 M copies each, and took 7,500 writes/s each, nine in ten of them
duplicates. Each row is one cycle. `bench/collection` does the same on one machine.

| | marking | sweep | until the sweep ended |
|---|---|---|---|
| no faults | 34 s | 38 s | 73 s |
| the controller and another node killed twice each, 15 s apart | | | 139 s, or 1.9 times |

In the second, two restarted nodes kept the garbage of 735 and 2,151 of their 2,458 partitions, because their peers had not finished
comparing. In the simulator, `GcRestartTest` requires sixteen such cycles in a row to stay within twice the quiet time.

## The run that filled its cluster

The scripts of [seed 1824245820](../../testing/measurements/independent-check.md#recorded-runs) were not kept, so the run was rebuilt from its description: seven
servers with 8 GiB, 14,700 requests/s, and the same counts of faults.

| attempt | result | finding |
|---|---|---|
| 1 | stopped at 320 s, filling | Cycles waited for failed nodes in one step after another. |
| 2 | full at 364 s | The load stored 130 MB/s, against about 90 in the original, and rollbacks kept two nodes down for too long. Both were corrected. |
| 3 | stopped at 340 s, nearly full | Marking read through the device scheduler, one small request per step, and a cycle took minutes. Its reads are now bounded in number instead. |
| 4 | full at 366 s | Cycles took 30 to 100 s, much of it waiting for the compaction of `cluster gc` and for restarted nodes. Repair copied 5 GB in 100 s. |
| 5 | **no `ENOSPC`** in 720 s and 6.6 M writes | 39 cycles ended, at most 43 s apart. One node was full for about half a minute. |

Before the last, four things changed. The command, not the cycle, waits for that compaction; the waits have their bound; partitions under
repair are not looked up; and compaction stops yielding before a node is full. Without the fourth, the same run at 0.4 of the size on
one overloaded machine got `ENOSPC` at about 600 s.

The checker accepted seven loads of attempt 5, and was undecided about the eighth, whose history had expired, as in the original.
The final scrub found no missing object, and restored 32,263 of 10.3 M copies. Those are probably garbage that only some owners'
filters had kept; that was not confirmed.

Release 0.1.0 ran beside attempt 3 and was only half full when it was stopped at 400 s. So the rebuilt run is not shown to reproduce
the original failure.

## With stripes

At d7a9d40 with stripes, that run got `ENOSPC` at 500 s. Cycles took up to 151 s, although marking took 2.5. The controller changed every 20 s, and each
successor marked all logs again, which needs every server. Now the record lists the streams that are left and says when the sweep has ended. A transient
error is retried after 1 s instead of 5, a node that returns is swept while stripes are compacted, and free space starts a cycle earlier.
With all of these, the same faults on one machine, at an eighth of the load and space, gave no `ENOSPC`, 64 cycles of at most 58 s, and no node much over half full.
That is one run, without a baseline at that size, and the changes were not measured singly.

| `cluster gc` under load | undisturbed | with four restarts | marking; sweep and stripes, undisturbed |
|---|---|---|---|
| `bench/collection`, 8 M blocks on tmpfs, 10,000 writes/s | 14.7, 14.3, 8.9 s | 24.0 and 18.9 s; the run's timeout ended the third | 1.0 to 1.2 s; 3.7 to 8.4 s |
| five rented 6-core machines, 102 M small blocks, before these changes | 240 s | not run | 36 s; 196 s |

The command takes 1.6 and 1.3 times as long with restarts. It includes the compaction of packs; the cycles alone took 4.1 and 1.7 times as long.
The large run saturated the nodes' main threads, and the nodes filled up halfway. [Later runs](../measurements/collection-with-stripes.md) found the limits.
Merging the runs of an index scan instead of sorting them
shortened a sweep of 10 M objects by 2, 6 and 27%, and was dropped.

Sweeping past an unreadable page was rejected. Later checkpoints, and an owner's memory, can still refer to the blocks that only this page would have marked.

## Soak

`bench/soak` passed in 24 minutes, before the changes that followed attempt 3. It now uses small caches, and memory grew by 5.7% in
the last third. Stored bytes peaked at 1.6 times three copies of the retained data; the limit rose from 1.3 to 1.9 with the garbage policy.
