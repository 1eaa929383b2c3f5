# With stripes, a cluster that other files had filled stayed full after a purge

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the core. Other files took the rest of three or more devices. After the purge of half of each stripe, 20 cycles freed nothing, and every write got `ENOSPC`.

**Cause.** Only the compaction of packs and expiry could use the reserve file. A dead block in a live fragment is no garbage of its pack, and the puts of its stripe's survivors were refused.

**Fix.** Such a put borrows a third of the reserve file. Until the store has its reserves back, those puts may take the loan and whatever has been freed since, so copies that free nothing cannot take more.

**Test.** `StripesAreCompactedOnDevicesThatOtherFilesHaveFilled`.

**Cost.** During a loan, the compaction of packs has one pack of reserve instead of one and a half.
