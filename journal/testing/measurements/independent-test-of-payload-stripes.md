# An independent test of payload stripes, drop lists and erasure

Date: 2027-01-10. Commit: fc4b1d92. Status: recorded.

A model that wrote none of the code tried [payload stripes](../../disk/decisions/payload-stripes.md), [drop lists](../../store/decisions/drop-lists.md), [erasure](../../gc/decisions/erasure.md),
location hints, [the pack list](../../store/decisions/pack-list-in-ranges.md), index runs on all devices and store threads on real processes. No byte was lost, wrong or left after an erasure, and no node crashed.

Up to eight clusters of five to nine nodes shared four cores, at a load average of 120 to 180 on 32. Their directories were on tmpfs, so no run lost unsynced writes. Most had three store threads.
Writes of 1 to 4 MiB were new, duplicate, partly duplicate or compressible, with unaligned overwrites and trims. A `max_fold_delay` of 300 s kept them unfolded where the scenario needed that.

## What passed

| scenario | result |
|---|---|
| Unfolded large writes through collection, a drain, `node remove`, a move, a restore, and two destroyed or rolled-back nodes; 20 steps on 5, 7 and 9 nodes | Every byte matched after each step. Drains, removals and rollbacks were followed by two more losses. |
| Two members of unfolded stripes roll back their stores, or have a short or corrupt pack, with and without a kill of the owner. Two others are destroyed at the health `ok`, after a scrub in the corrupt case | 16 of 16 matched. |
| [The removal beside an unfolded write](../../store/bugs/removal-beside-unfolded-large-writes.md), in both layouts | It was refused, and all reads matched. |
| Four owners fold the same 24 MiB at once | Stored bytes were 6.9 times the data, and 1.79 times 20 s later, without a cycle. |
| A fifth owner writes that data and is killed before its fold | 5.6 times after the takeover, 1.86 after three cycles, and 0 after the purge of all disks. |
| Five disks rewrite blocks from a pool of 40 MiB for 200 s, with a retention of 1 s, continuous collection, and kills, pauses and destructions; two runs | 2,400 writes, 78 collections and 31 faults. The longest write took 3.2 s. |
| A full cluster restarts, and then loses two nodes | Every byte matched. Repair ended once a disk was purged. |
| 800 MiB of duplicates go to a cluster of 800 MiB that is half full | None was refused. |
| A disk is purged while two of five or seven nodes are down, also after restarts or a repair; six runs | The first cycle returned its space. |
| 14 erasures: both layouts, running writes, data of de1f7e8, stripes whose writer was killed before its log entry, a restart during the command, and a recovery of etcd | A search of all files, those of etcd too, found no marker. It cannot recognize parity. |
| Cold reads after compaction, repair, and narrowing from six nodes to four | Every byte matched. |
| Deleted and truncated packs, a deleted list, and one lost directory of three on two nodes at a time; also on data of de1f7e8 | The health returned to `ok`, and reads matched after two more losses. |
| 655,360 blocks with index runs in three directories: lost directories, a deleted and a truncated run, and reordered directories; also on data of de1f7e8 | Every byte matched. |
| Earlier scripts: a takeover at the backlog's bound, a link that drops large packets, a blocked port, and repair that fills a small cluster (two cases) | All passed. |

## What remains

- **The load of [`ENOSPC` before collection](../../gc/bugs/enospc-before-collection.md) stalled for 40 s.** Its script allows 20 s. Other clusters shared its cores then, at a load average of 150, and stored bytes fell by only 45 MiB during the stall.
  Alone on the cores, at 60 to 100, it passed with 4.6 s. Neither run got `ENOSPC`. The second had cycles of up to 19 s.
- **An erasure forces no fold.** With a `max_fold_delay` of 300 s, three attempts failed after 120 s with "its log have unfolded writes". With the default, it took about 30 s beside writes.
- **Two warnings name the wrong cause.** With two of nine nodes down, `cluster gc` reported "a store node has restarted during a retirement", although none had restarted during the command.
  A full cluster that had lost no node reported "too full for narrowing". Both come from `stripe_compactor.cc`.
- **Collection of stripes waited for absent nodes twice.** That was the case on nine nodes, and after `cluster recover` with two of five destroyed, where the command took 61 s. The six directed runs above did not reproduce it.
  It fits the drop lists' need for synchronized members, but that was not confirmed.
- **Three scrubs restored 3, 8 and 10 copies at the health `ok`.** The logged ones were objects of at most 1.1 KB, which fits [garbage that one owner kept](fault-runs-with-stripes.md#owners-that-keep-different-garbage). Their reachability was not checked.
- **The pool's runs ended at 2.7 and 2.9 times the live bytes.** The scrub's counts fit blocks that were put as three copies during the last outage. The tested commit does not turn those into stripes.

The test precedes the later changes to repair and compaction, among them 03a55935 and 79f0b06b.
