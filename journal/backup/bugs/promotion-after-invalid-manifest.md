# After one invalid manifest, a standby could not be promoted

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** `promote` failed for good, and named a time that it did not accept.

**Cause.** It needed a valid newest manifest.

**Fix.** `promote --time` accepts the last valid state of each damaged shard. The final manifest is put as another version of the invalid one, so followers and writers end as usual.

**Test.** `IsPromotedAfterAnInvalidManifest`, `test_standby_is_promoted_after_an_invalid_manifest`.

**Cost.** None.

**A model testing the fix** found that a 403 that began during a promotion had the newest manifest replaced without `--time`. Only a shard whose damage `--time` has accepted is now ended over an invalid manifest.
