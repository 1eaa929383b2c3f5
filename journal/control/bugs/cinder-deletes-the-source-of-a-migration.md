# Deleting the target of an interrupted Cinder migration deleted the source's disk

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the API.

**Symptom.** Cinder still showed the source as available.

**Cause.** Cinder copies `provider_location` to the target's row, and the driver believed it.

**Fix.** `_locate_disk` accepts a disk with another name only if its label `cinder-volume` is the volume's `name_id`, and otherwise uses the volume's own name. Every call goes through it. Without the label it refuses.

**Tests.** `test_unfinished_target_of_a_migration_changes_only_its_own_disk`, `test_disk_with_another_name_and_without_its_label_is_not_deleted`.

**Cost.** One more request per call on an adopted disk, which is refused while a token has removed its label.
