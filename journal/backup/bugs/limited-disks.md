# One project's rate limits stopped the points of all disks

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** Four limited disks held all shared batches, and an unlimited disk got no point for minutes.

**Cause.** The backup's reads waited for a limit that a tenant sets.

**Fix.** An administrator's direct connection can open a past state without its limits. Smaller batches were rejected: a stolen token could still stop its own disks' backup.

**Test.** `test_rate_limits_do_not_delay_the_backup`.

**Cost.** Rate limits no longer bound the load of a backup.
