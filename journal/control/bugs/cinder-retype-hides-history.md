# After a Cinder retype, `varve:time` gave a partial copy

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** Snapshots of times during the copy were available with some of the data. Earlier times were refused, and the retention fell to the default.

**Cause.** The driver copied at every retype to another backend, also within its cluster. Nothing recorded that a new disk's first states are a copy in progress.

**Fix.** A retype that Cinder offers to the driver moves no data. After any other copy, `update_migrated_volume` labels the disk with its sequence, and keeps the retention. A snapshot of an earlier state is refused.

**Tests.** `test_retype_within_the_cluster_copies_nothing`, `test_copy_keeps_the_retention_and_refuses_its_partial_states`.

**Cost.** After a copy, the earlier history is only in the deleted disk. A volume that an earlier release has copied has no label.
