# Promoted disks got the rate limits of the standby's default project

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** Unlimited disks had 500 IOPS after the promotion.

**Cause.** The standby's disks got that project's limits, and their clones inherited them.

**Fix.** No quota applies to a staging disk, and a restored disk has exactly its saved settings.

**Test.** `test_every_setting_returns_under_any_quota`.

**Cost.** None.
