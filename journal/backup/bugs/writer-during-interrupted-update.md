# A standby missed another client's write during an interrupted update

Date: 2027-01-10. Commit: 4ae8e8c4. Status: fixed.

**Found by** the model that made the standby [count its writes](two-followers.md), as a known limit.

**Cause.** The count was only in memory. The next update took whatever sequence it found as its start, and `promote` could publish the other write.

**Fix.** An update that fails records the position that it has verified. An update that finds later entries overwrites the whole disk, and keeps the former position until it has finished.
Writing this showed that the whole overwrite skipped the blocks that no extent covers, also for the disk of an earlier release. It now zeroes them.

**Tests.** `DetectsAnotherWriterDuringAnInterruptedUpdate` and `OverwritesAnUnknownWriteToABlockThatNoExtentCovers`.

**Cost.** After a kill of the follower or an outage of its cluster, up to four disks per shard are downloaded in full. If the bucket has also lost their older blocks, they keep them, with a warning: the standby then has the only copy.
