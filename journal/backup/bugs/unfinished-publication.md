# A restore could leave an image unpublished, and clones without their image

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model reading the code.

**How it showed.** After a failure between two steps, the repeated restore skipped the image. Promoted clones were saved in full by the next backup.

**Cause.** Publishing was a second change, and a promoted disk was a clone of a standby's disk.

**Fix.** One transaction creates the disk with its settings, tag, publication and image.

**Test.** `test_every_setting_returns_under_any_quota`.

**Cost.** `DiskRecord.restored_from`, from cluster version 4.
