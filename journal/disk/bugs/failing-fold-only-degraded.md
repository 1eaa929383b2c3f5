# The health was `degraded` while a disk could not be folded

Date: 2027-01-09. Commit: faa077c. Status: fixed.

**Found** by a model comparing the status with the manual, which promises `unavailable`.

**Cause.** A failed fold added a wait reason, but did not set `has_unavailable_disks`. Its message also named the damaged disk without the id, which `purge --damaged` may need.

**Fix.** A stream whose folds have all failed for 5 s reports unavailable disks; a single failure, which is retried at once, does not. The message has `NAME:ID`.

**Test.** `PartialWriteToALostBlockNamesItsDisk`.

**Cost.** None, except that a store too full to fold now makes the health `unavailable`.
