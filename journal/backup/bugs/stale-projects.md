# `promote` took the projects of the shard that it ended last

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** A former quota was restored, and a project was missing.

**Cause.** The newest header was a final manifest, with the time of the promotion.

**Fix.** Projects come from the shard with the latest catalog. A final manifest has its predecessor's time, and the command prints that of the oldest shard.

**Test.** `test_promotion_takes_the_projects_of_the_newest_shard`.

**Cost.** None.
