# Deleting a stale Cinder volume deleted another volume's disk of the same name

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** A token had deleted an adopted disk and created another under its name, which a second volume had adopted.

**Cause.** `provider_location` has only the name.

**Fix.** The [check of the owner's label](cinder-deletes-the-source-of-a-migration.md). The finder expected that to fail after a copying migration, but the volume then has the copy's `name_id`.

**Tests.** `test_unfinished_target_of_a_migration_changes_only_its_own_disk` has two rows that name one adopted disk. The finder's script passes.

**Cost.** None.
