# The clone of a sealed disk got its project's lower maximum retention

Date: 2027-01-10. Commit: d56fa9b3. Status: fixed.

**Found by** a model's [independent test](../../testing/measurements/independent-test-of-forced-recovery-and-changed-tests.md) of [the sealing of every disk](forced-recovery-reuses-sequences.md).

**How it showed.** A disk kept 30 days in a project whose `--max-retention` had been lowered to 1 h. Its clone kept 1 h.

**Cause.** The creation fitted the settings to the quota, as for a new disk, although a lowered maximum shortens no existing disk's retention.

**Fix.** Such a clone has only its rate limits fitted, like an undeleted disk.

**Test.** `CloneOfASealedDiskKeepsARetentionAboveTheQuota`.

**Cost.** None.
