# A forced deletion did not fence

Date: 2027-01-09. Commit: f86f306. Status: fixed.

**Found by** three models, testing the gateway, history commands and recorded histories.

**Symptom.** After `disk delete --force` and `disk undelete`, a gateway that had been paused or was restarted resumed its attachment. The old VM wrote again,
without the writes that had failed in between.

**Cause.** A deletion only closed the connections. Only the gateway's memory kept the client out.

**Fix.** The deletion sets `first_writable_epoch` in the disk's record, and every later owner fences the attachments of earlier epochs. This covers unowned disks too.

**Rejected.** Reusing `loss_epoch`, which also disables the checks for a truncated log.

**Tests.** `DeletionFencesAfterAnUndeletion`, `test_forced_deletion_fences_after_undelete_and_gateway_restart`.

**Cost.** One optional field in the record. Older nodes preserve it, but neither set nor enforce it.
