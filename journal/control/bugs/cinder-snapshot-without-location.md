# A Cinder snapshot whose creation was interrupted gave the volume's present state

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** After `reset-state`, clones and backups of the snapshot had later writes.

**Cause.** Its `provider_location` was empty, which the driver took for a clone of the live disk.

**Fix.** One function derives the name from the snapshot's or its group snapshot's id.

**Tests.** `test_snapshot_without_a_location_is_cloned_and_not_the_present_state`.

**Cost.** None.
