# `node remove` accepted a node whose device had just been listed again

Date: 2027-01-10. Commit: 8f637b3. Status: fixed.

**Found** by a model testing the protection of returned devices. A node ran without a device in its `data_directories`, or 6a6ba3d had left it out, while two others started empty. Its removal just after a start with the device lost 246 to 508 objects.

**Cause.** `has_returned_device` was set only from the flags of the previous inventory, which neither case writes.

**Fix.** Every start that reports unknown losses with a store that is not empty sets it too. That model wrote the change.

**Test.** `test_node_is_not_removed_before_a_device_that_is_listed_again_has_been_copied`. The two `ReturnedDeviceIsRecorded` tests now expect no flag after a plain restart instead of after an added directory, as a reviewing model proposed. They no longer tell the two causes of the flag apart.

**Cost.** After a change of directories, a rollback or an upgrade from 0.1.0, a node is not drained or removed until its repair has ended, or needs `--force` if it stops before that. `test_only_dead_node_is_removed_without_force_after_its_rollback` is expected to fail for that refusal.

**Fixed since.** The [redundancy ledger](../../store/decisions/redundancy-ledger.md) protects a node with a returned device only while some object may lack a witness. `test_only_dead_node_is_removed_without_force_after_its_rollback` passes.
