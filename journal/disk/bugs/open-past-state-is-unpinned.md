# An open past state was unpinned after an hour

Date: 2027-01-09. Commit: 1f59eef. Status: fixed.

**Found** in the documented limits, by a model listing the promises.

**Symptom.** After its gateway had been stopped or cut off for an hour, an open past state that had left the retention window could be collected, and its reads failed.

**Cause.** The controller took that gateway for dead.

**Fix.** An abandoned pin stays until its gateway disconnects, or until the disk's record is gone and the hour has passed. The controller keeps one pin per attachment,
so repeated resumptions no longer push other attachments past the limit of 4,096 per disk. A gateway whose client ends during a failover now disconnects too.

**Test.** `AbandonedPinStaysUntilItsDiskIsPurged`. It replaces a test of the expiry, whose second half is now `PastStateWithoutAPinIsResumedByName`.

**Cost.** Nothing tells a dead gateway from one that is cut off. So a hypervisor that crashes with a past state open keeps the history that the disk had then from
collection, until the disk is purged or expires after its deletion. So a pin records its gateway's name, and `varve client forget` releases it: `PinOfAGatewayThatNeverReturnsIsRemovedByItsName`. A pin of cluster version 2 has no name until it is resumed.
