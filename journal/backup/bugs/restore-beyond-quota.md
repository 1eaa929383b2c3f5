# A disk that fitted its project's quota could not be restored

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** After the download, the restore failed with twice the disk's size.

**Cause.** The staging disk and its clone both counted.

**Fix.** The staging disk has a reserved name, which no quota counts, and no quota refuses the restored disk.

**Test.** `test_every_setting_returns_under_any_quota`.

**Cost.** A restore can take a project beyond its quota.
