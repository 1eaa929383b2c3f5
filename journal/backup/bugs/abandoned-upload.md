# A failed upload held the quota until a collection cycle

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the API.

**How it showed.** Three hours after a node was killed, the repeated upload was still refused.

**Cause.** Only a cycle dropped temporary disks, by the time of their creation. That could also drop the disk of a long restore while its owner restarted.

**Fix.** The periodic expiry drops a temporary disk that no connection keeps owned, a minute after its last write, or an hour after it for a restore, which holds no quota. Its creator's connection and writes thus renew it, without a new request.

**Test.** `AnAbandonedStagingDiskReleasesItsQuota`.

**Cost.** An import that is paused for a minute between its last write and its publication fails.
