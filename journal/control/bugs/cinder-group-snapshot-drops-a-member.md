# A Cinder group snapshot removed a volume that was being added

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** A later rewind of the group left that volume encrypted.

**Cause.** The snapshot replaced the group's disks with a list that Cinder had made earlier.

**Fix.** It snapshots the union, deletes the snapshots of disks that Cinder did not list, and then removes only what it had added for a volume that has left.

**Tests.** `test_group_snapshot_undoes_no_concurrent_change_of_the_members`.

**Cost.** Two more requests. A disk that a token has added to the group now stays in it.
