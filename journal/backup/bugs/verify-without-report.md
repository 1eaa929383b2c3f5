# With a damaged recent manifest, `verify` printed no report

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** Its output was empty, and a missing pack was not named.

**Cause.** It returned the error of the newest state.

**Fix.** It records that error, checks the newest valid state, and continues with the other shards.

**Test.** `VerificationContinuesAfterADamagedManifest`.

**Cost.** None.
