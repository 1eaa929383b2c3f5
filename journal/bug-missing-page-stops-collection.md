# One missing page suspended collection for good

**Found by** the models that wrote the collector, as a known limit.

**Symptom.** After more than two losses, a disk that lacked a page of its map or history suspended every cycle until it was purged, which the default configuration forbids. The cluster then filled up.

**Cause.** A walk cannot know what a missing page refers to, so it failed, and nothing was swept.

**Fix.** The damage report records since when each disk has lacked a page. After 72 hours the walks that only such disks need skip the pages that every node denies having.
They then mark the blocks of every checkpoint, because a missing chunk may have been the only other path to blocks of the current state. The disk stays in the report, and the health `degraded`.

Rejected: skipping after two cycles. Three nodes that were started on empty directories deny having the page too, and the sweep would destroy within minutes what
mounting their devices brings back. `disk purge --damaged` is the faster way.

**Still open.** A missing table of a stream's heads suspends collection until those disks are purged.

**Test.** `MissingPageTest` in `tests/gc`.

**Cost.** New optional fields. A cycle walks every layer of such a disk. An older node ignores the flag, so its walk fails as before.
