# A disk that left its group and returned stayed outside it

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** With two shards, `restore --group` succeeded with one of two disks.

**Cause.** The group's shard had an equal point and committed nothing, and readers preferred the other shard's later cut.

**Fix.** A header lists the disks that have left its shard. Of points with equal writes, readers take that of the shard to which the latest catalog assigned the disk. A group whose points are not one cut gets a new one. Letting the other shard drop its point was rejected, since both shards could then drop theirs at once.

**Test.** `AMemberThatReturnsIsInItsGroup`.

**Cost.** One manifest when a disk leaves a shard.
