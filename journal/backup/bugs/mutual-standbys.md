# Two clusters that were each other's standby created disks without end

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** Each had 29 disks after 60 s.

**Cause.** Each backup saved its cluster's standby disks.

**Fix.** No backup saves a staging disk.

**Test.** `test_token_reaches_no_standby_disk_and_no_backup_saves_one`.

**Cost.** None.
