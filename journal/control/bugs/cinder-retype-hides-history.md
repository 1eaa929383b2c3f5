# After a Cinder retype, `varve:time` gave a partial copy

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** Snapshots of times during the copy were available with some of the data. Earlier times were refused, and the retention fell to the default.

**Cause.** The driver copied at every retype to another backend, also within its cluster. Nothing recorded that a new disk's first states are a copy in progress.

**Fix.** A retype that Cinder offers to the driver moves no data. Any other copy's target gets the source's retention, and a label that `update_migrated_volume` completes with the sequence. A snapshot of an earlier state is refused.

The first version set both in `update_migrated_volume`. A model testing it lowered the project's quota, and that call failed after the guest had moved, where Cinder cannot roll back. It now ignores errors, and the first `varve:time` completes the label instead.

**Tests.** `test_retype_within_the_cluster_copies_nothing`, `test_copy_keeps_the_retention_and_refuses_its_partial_states`.

**Cost.** After a copy, the earlier history is only in the deleted disk. A volume that an earlier release has copied has no label.
