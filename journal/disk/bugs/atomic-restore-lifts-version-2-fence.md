# An atomic restore admitted a client that cluster version 2 had fenced

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing restores after an upgrade.

**Symptom.** After `restore-many`, `group restore` or a restore of a snapshot, the fenced client reconnected, and overwrote the restored disk.

**Cause.** That fence holds while it names the disk's last sequence. The owner's restore advanced it, but the operation's copy of that code did not.

**Fix.** Both use `make_restore_change` and `apply_restore_change`.

**Tests.** `FenceOfVersion2OutlastsEveryKindOfRestore`. `EqualHistoriesGiveEqualRecords` compares the records of both ways by reflection.

**Cost.** None.
