# Garbage collection

Date: 2027-01-08. Commit: e828b63. Status: current.

## Problem

Blocks are shared among all disks and all their versions, a wrongly deleted one is the worst possible
fault, and the first deployment retains 389 G entries. Reference counts would put a distributed update
on every write and stay wrong after one lost update, so collection is mark and sweep. Its safety rests
on the epoch alone: no timeout or grace period takes part. [Resumable collection](resumable-collection.md) later
replaced the shares by tasks.

## Walking shared layers once

| option | marks for 30 images of 10 GiB on 150 workers (computed) |
|---|---|
| Walk each checkpoint of each disk | 10^11 per checkpoint of the fleet |
| One visited set per worker | 12 G |
| **Heads first, then the distinct base layers** | 79 M |

The walk of a head marks chunks and pages, and returns the layers whose blocks it needs. The
coordinator removes duplicates and shares those out in a second round. It sees some hundred thousand
layer references and no block hash. In the benchmark of `map.md`, a disk's history takes 1.03 to 1.08
marks per write, with 170 to 6,000 checkpoints.

A visited set that outlived its share was rejected on paper: after a failed share, the next one would
skip what had been visited but whose marks were never delivered. Each attempt has its own. It is
bounded by two generations; one that is simply cleared would walk a disk's large bottom layers again
after each clearing. Intervals are never skipped as visited, because a pin and the current head share
intervals but differ in which one is the oldest.

## Who receives marks

Routing marks by the partition table would miss stand-in and misplaced copies, and would race with
table changes. Each node instead subscribes to the partitions that it may hold, and sweeps only
those. Placement then plays no part in safety.

A worker that cannot deliver a batch withholds that node's end marker and carries on. The node keeps
its garbage for one cycle, which is a warning. A worker that fails loses its share to another. Walks
and sweeps are polled every second rather than awaited with a long timeout, so a dead worker is noticed
in seconds, and a walk without a coordinator stops after 30 s.

## Pace

A worker sends at most 4 M marks per second, at a priority below that of clients. Epochs are at least 3 s
apart, whichever node begins them, so a fold that loses one race can probe and commit before the next.
[The schedule](collection-schedule.md) has its own entry.

## Rules

| rule | test | without the rule |
|---|---|---|
| `gc.publish_requires_epoch` | `AFoldThatAWholeCycleOvertakesPutsItsObjectsAgain` | the published head has been swept |
| `gc.mark_restore_entries` | `MarksTheBlocksOfARestoreWhoseSourceHasExpired` | restored blocks are swept |
| `gc.abort_on_unreadable_object` | `AnyUnreadableObjectAbortsTheWalk` | what the object refers to is swept |
| `gc.end_marker_follows_all_marks` | `WithholdsTheEndMarkerAfterALostBatch` | a node may sweep without a batch |

Blocks never enter the visited set, so one that equals a page hides nothing
(`WalksAPageThatAnotherDiskHasWrittenAsABlock`). The rules that a store node enforces have `store.*`
switches, and those of folds, clones and replays `disk.*` switches, with tests in those layers.

`spec/gc_epoch.pml` checks the epoch rule with a fold, a clone, deletions, stale reads, restarts and
two coordinators over three cycles: 3.2 M states, and eight mutants that each fail. One mutant, in
which a node finishes an older cycle after learning of a newer epoch, passed at first. The model had
only one object, so whatever told the node of the new epoch also marked that object. A request for
another object was missing.

## Runs

`GcFaultTest` and `CollectionModelTest` each passed 300 seeds in a release build; the suite runs a few.

On five real nodes with a retention of 10 s, two 64 MiB disks took 11 MiB/s of unique 4 KiB writes for
80 s, with every read verified. After 30 s the stored bytes stayed between 910 and 1,206 MiB, which is
1.3 to 1.7 times three copies of the retained data: cycles were 8 s apart, nearly a whole retention.
A retention of minutes is needed to show the ratio that the schedule aims at. Once idle, the store held
434 MiB for 128 MiB of live data, and after a purge and one cycle 16 KiB.

## Limits

- The schedule follows the cluster's retention. A disk with a shorter one is collected later.

## Sources

The abstract of Douglis et al., "The Logic of Physical Garbage Collection in Deduplicating Storage"
(FAST '17): enumerating liveness file by file becomes the slow phase at high duplication ratios.
Clones of one image are that case, hence the second round over distinct layers.
