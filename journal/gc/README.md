# Journal: gc

Generated by `scripts/index-journal`.

- [Open problems](open-problems.md)
- [Safety rules: garbage collection](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Fewer reads, messages and pauses per cycle](decisions/batched-collection.md) | 2027-01-10 | current |
| [Screening stripes, and turning copies into stripes](decisions/cheaper-collection.md) | 2027-01-10 | current |
| [When a collection cycle starts](decisions/collection-schedule.md) | 2027-01-08 | current |
| [Erasing purged data](decisions/erasure.md) | 2027-01-10 | current |
| [A budget of garbage for the whole store](decisions/garbage-budget.md) | 2027-01-10 | current |
| [Garbage collection](decisions/garbage-collection.md) | 2027-01-08 | current |
| [Less garbage, or fewer copies](decisions/garbage-or-copies.md) | 2027-01-10 | current |
| [Resumable collection](decisions/resumable-collection.md) | 2027-01-08 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [The duration of a cycle with stripes](measurements/collection-with-stripes.md) | 2027-01-09 | recorded |

## Bugs

| entry | date | status |
|---|---|---|
| [An erasure keeps the expired blocks that a disk's layers shadow](bugs/erasure-keeps-shadowed-blocks.md) | 2027-01-10 | open |
| [After the loss of two nodes, a sweep did not end for minutes](bugs/locator-check-relists-groups.md) | 2027-01-10 | open |
| [The compaction of stripes could take all reserves before any node was full](bugs/batches-exceed-free-space.md) | 2027-01-10 | fixed |
| [Collection without a member filled the cluster with copies of duplicates](bugs/collection-copies-duplicates.md) | 2027-01-09 | fixed |
| [Frequent faults can fill a cluster with garbage](bugs/collection-needs-every-member.md) | 2027-01-09 | fixed |
| [A collection cycle failed the commands that awaited a slow fold](bugs/cycle-fails-slow-fold.md) | 2027-01-09 | fixed |
| [Writes got `ENOSPC` seconds before collection freed space](bugs/enospc-before-collection.md) | 2027-01-10 | fixed |
| [An erasure skipped the files of a role that a node had dropped](bugs/erasure-skips-dropped-roles.md) | 2027-01-10 | fixed |
| [An erasure skipped a former log on a later device](bugs/erasure-skips-former-log.md) | 2027-01-10 | fixed |
| [An erasure succeeded although a node had restarted without a device](bugs/erasure-spans-a-start.md) | 2027-01-10 | fixed |
| [Interrupted mark tasks ran last](bugs/interrupted-mark-tasks-ran-last.md) | 2027-01-09 | fixed |
| [One missing page suspends collection until a purge](bugs/missing-page-stops-collection.md) | 2027-01-09 | fixed |
| [A drain never ended with stripes and `gc_interval = "0"`](bugs/narrowing-waits-for-manual-collection.md) | 2027-01-09 | fixed |
| [Collection warned of blocks that need lost nodes after a single loss](bugs/obsolete-locator-warning.md) | 2027-01-09 | fixed |
| [A clone failed if a collection cycle began just after its slow fold](bugs/second-cycle-fails-clone.md) | 2027-01-09 | fixed |
| [Saved marks and journals could contain frames of a deleted file](bugs/stale-mark-frames.md) | 2027-01-09 | fixed |
| [A device that stalled during its sweep stopped all collection](bugs/stalled-device-stops-collection.md) | 2027-01-09 | fixed |
| [Restarts kept a cycle on its old marks for minutes](bugs/stripes-keep-old-marks.md) | 2027-01-10 | fixed |
| [Two tests of collection passed only by their seeds](bugs/tests-that-depended-on-their-seeds.md) | 2027-01-10 | fixed |
| [The health stayed `degraded` after a check had found every object](bugs/unrecorded-check.md) | 2027-01-10 | fixed |
| [A missing table of heads that no disk needed suspended collection](bugs/unused-table-stops-collection.md) | 2027-01-09 | fixed |
