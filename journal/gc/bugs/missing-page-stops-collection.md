# One missing page suspends collection until a purge

Date: 2027-01-09. Commit: 5c951d4. Status: fixed.

**Found by** the models that wrote the collector, as a known limit.

**Symptom.** After more than two losses, a disk that lacks a page of its map or history suspends every cycle until it is purged, which the default configuration forbids. The cluster then fills up.

**Cause.** A walk cannot know what a missing page refers to, so it fails, and nothing is swept.

**Attempt, undone.** The damage report recorded since when each disk had lacked a page, and after 72 hours its walks skipped the pages that every node denied having.
A model reviewing the store then started three of seven nodes on empty directories, and restarted the cluster with clocks 73 hours later, as after a long weekend. Within seconds a cycle swept
data that the original directories would have made readable again. Counting uptime would only postpone that: a node on an empty directory denies having a page for as long as it runs, and an owner may
still serve the disk from pages in its memory. Only the operator knows that a page will not return, and says so with `disk purge --damaged`.

**No fix exists.** A page may refer to any stored object, since equal blocks are shared, and only the page records which. Take an unmarked object, and two clusters that differ only in whether the missing page refers to it.
The hash of the page does not tell them apart, so a cycle acts alike in both: if it deletes the object, the second has lost data when the page returns. The same holds for a head and for a table of heads.
Only objects that were first stored after the page was lost are safe to delete. Nothing records that age through repair and compaction, and it would not free the earlier garbage that the tests expect.

**Tests.** `LostTableTest.CollectionResumesWithoutAPurge` is expected to fail. `MissingPageTest.GarbageOfOtherDisksIsCollected` is expected to fail. `MissingPageTest.DiskIsWholeWhenItsHeadReturnsDaysLater` shows that nothing is swept meanwhile.

## The fix

The argument holds for a collector alone. But the only consent that it accepted was a purge, and a narrower one suffices: `disk accept-damage` states that the missing pages will not return.

| the consent is recorded as | outcome |
|---|---|
| the pages' hashes | one lost partition of 4 PB has about two million pages, which do not fit etcd |
| the disk alone | it would also cover a later loss, such as three nodes on empty directories |
| the disk, and the partitions in which pages are missing now | chosen; it ends with the first cycle that misses no page |

- A walk always reads a page first, and skips it only if no node has it. Otherwise a healthy disk that later writes an equal page would lose the blocks below it.
- **Skipping alone would have lost readable data.** A walk marks the blocks of the oldest checkpoint and of the chunks, and only the pages of later checkpoints. With a chunk skipped, the blocks that the current state
  still reaches through a checkpoint were unmarked. The walk of an accepted disk therefore marks the blocks of every layer. `CheckpointKeepsTheBlocksOfAMissingChunk` fails without that.
- For the same reason a shared layer is skipped only if all its disks have consent, and the consent is fixed when the cycle begins.
- A walk continues after a missing page, so that one report has all the partitions.
- A disk without its head or table has nothing to walk, and is removed. That is refused while its owner runs, which has the head in memory.

The health stays `degraded` until the damaged history has expired or its disk is gone. The cost of marking all layers was not measured.

**Tests.** `AcceptedDamageTest`, `CollectionResumesOnceItsDisksAreDiscarded`, `test_collection_resumes_once_the_damage_is_accepted`.
