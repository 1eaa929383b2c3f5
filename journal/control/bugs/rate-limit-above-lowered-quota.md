# A disk kept a rate limit above the lowered quota

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the HTTP API.

**Symptom.** A restore under a new name overlapped the lowering of `max_iops`, and its disk kept the former limit for good. An undelete and a change of settings had the same gap.

**Cause.** Those transactions did not compare the project. Nothing resumed the lowering of the existing disks after a failure either.

**Fix.** Every transaction that sets rate limits fits them to the project, and compares it. The change of the quota writes `unfitted_projects/NAME`, which stays until the command or the controller has lowered all disks.

**Tests.** `NoRateLimitPassesAConcurrentlyLoweredQuota`, `ControllerLowersTheRateLimitsAfterAnInterruptedChangeOfTheQuota`.

**Cost.** One read of the project per such transaction, which concurrent ones share.
