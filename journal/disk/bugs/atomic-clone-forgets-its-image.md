# A disk that an operation had created forgot its image

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing restores and backups.

**Symptom.** The first backup of a disk from `group restore --as` or `restore-many` had all of its data, instead of what differs from its image.

**Cause.** The operation's copy of the creation did not set `source_image_id`.

**Fix.** Both call `inherit_from_source`.

**Tests.** `EqualHistoriesGiveEqualRecords`.

**Cost.** None. Existing disks stay as they are.
