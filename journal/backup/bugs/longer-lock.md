# One longer lock stopped all renewals

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** After the lock of one pack was extended, every index failed, and the running backup became deletable.

**Cause.** The server refuses to shorten a lock, and the first error abandoned the index.

**Fix.** After a refusal, a longer lock counts as renewed. Any other failure stops neither the other packs nor the index, only a confirmed lock is recorded, and the next index is due after an eighth of the interval.

**Test.** `ALongerLockCountsAsRenewed`, `AFailedRenewalStopsNoOtherAndIsRepeated`.

**Cost.** None.
