# A disk whose retention exceeded a later quota could not be restored

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** The restore failed after the download.

**Cause.** The saved retention was checked like that of a new disk.

**Fix.** A restored disk has exactly its saved settings.

**Test.** `test_every_setting_returns_under_any_quota`.

**Cost.** None.
