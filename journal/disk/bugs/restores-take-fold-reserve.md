# Restores could take the reserve of folds before the last writes were folded

Date: 2027-01-09. Commit: 5ca9cb1. Status: fixed.

**Found** by a model reading the admission of a full store.

**Symptom.** Acknowledged writes stay in the log, where they are safe and readable, but their disks cannot be restored, exported or cloned until space is freed.

**Cause.** Metadata may use the reserve of folds, and a stream waited up to 10 s before it folded.

**Fix.** A stream folds within a second of seeing that the store is full. Trims that follow do not start folds, since each fold takes metadata.

**Second fix.** Writes whose owner was down meanwhile could still find the reserve gone. That takes gigabytes of restores on a node of 40 GiB or more.
A store node admits by thresholds of free space, so whichever class has the lower threshold can take the other's share. Giving folds the lower one would refuse restores on a cluster that folds and trims have filled. Restores now [wait for those writes](../decisions/fold-frees-the-log.md) instead.

**Tests.** `LastWritesAreFoldedBeforeRestoresTakeTheirReserve`, and `LastWritesOfAFailedOwnerAreFoldedAfterRestoresHaveTakenTheirReserve`, which restores a disk until the cluster refuses that.
`HistoryExpiresBesideAWriteThatCannotBeFolded` now gets its unfolded write from a failed owner, and `HistoryExpiresBesideABacklogThatCannotBeFolded` covers that of a running one.

**Cost.** One timer per second and server thread.
