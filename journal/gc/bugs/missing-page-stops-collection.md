# One missing page suspends collection until a purge

Date: 2027-01-09. Commit: 5c951d4. Status: open.

**Found by** the models that wrote the collector, as a known limit. **Open.**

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
