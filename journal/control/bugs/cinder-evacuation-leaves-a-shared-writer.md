# An evacuated guest kept writing to a multiattach volume

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** Its write replaced that of the evacuated server, while another server of its host had the volume too.

**Cause.** All servers of a host shared one named attachment.

**Fix.** On a shared disk, each of Cinder's attachments has its own, whose id is in its connector. [`first_id`](nova-adopts-another-attachment.md) finds it after a restore in place. A forced detachment whose connector names no such id is refused; a model testing the first version showed that it fenced nothing.

**Tests.** `test_forced_detachment_that_identifies_no_server_is_refused`, `test_one_of_a_hosts_servers_is_fenced_alone`, `test_one_of_a_hosts_servers_is_fenced_alone_after_a_restore`.

**Cost.** Attachments from before the upgrade stay shared until they are made again.
