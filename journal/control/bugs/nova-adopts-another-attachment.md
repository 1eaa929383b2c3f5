# Nova's lookup gave a detached server another server's attachment

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** After a forced detachment, the former server started on the attachment of another server of its host, and overwrote the volume.

**Cause.** The lookup took any valid attachment of the host for the one that a restore had issued.

**Fix.** A named attachment records its first id, which restores keep, and the API shows it. The lookup follows only that.

**Tests.** `test_nova_follows_a_restore_but_takes_no_other_servers_attachment`.

**Cost.** One field of the disk's record, which earlier releases keep unread. A connection from before the upgrade has no first id, and takes its host's oldest attachment until it is made again. The first version took the newest, which a model testing it showed to be another server's.
