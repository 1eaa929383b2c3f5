# A repeated restore failed for a group's member, and after a change of labels

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** "A group named 'vm' already exists", or advice to delete a restored disk.

**Cause.** Only a complete group was accepted, and the tag was a label.

**Fix.** A group that has only some of its disks is completed, and the tag is in the disk's record.

**Test.** `test_repeated_restore_completes_a_group_and_ignores_labels`.

**Cost.** A restored disk no longer has the label `restored-from`.
