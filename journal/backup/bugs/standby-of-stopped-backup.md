# A standby could not tell an idle source from a stopped backup

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model reading the code.

**How it showed.** The standby's saved timestamp stayed current while nothing was saved.

**Cause.** It was the time of the standby's last listing.

**Fix.** It is the saved time of the applied header, and an idle shard commits a header about once a minute. A repeated `promote` also names a promoted disk that has changed, as `restore` does.

**Test.** `TheBucketHasTheSavedTimeOfAnIdleSource`, `ARepeatedPromotionRefusesAChangedDisk`.

**Cost.** 1,440 small objects per idle shard and day.
