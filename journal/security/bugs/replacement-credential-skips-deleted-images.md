# Replacing a credential silently skipped a deleted image

Date: 2027-01-09. Commit: 5611ba6. Status: fixed.

**Found** by a model testing the [documented replacement](replacement-credential-lacks-grants.md). A QEMU read an image that had been deleted and imported again. The commands printed nothing, and after the gateway's restart its reads got `EPERM`.

**Cause.** `client grant` takes only live names, and the loop reported no grant that it skipped.

**Fix.** `varve client copy-grants` copies the grants by the disks' ids, and replaces the documented loop.

**Rejected.** Letting `client grant` take a deleted `NAME:ID`: a purged image has no record, but can still have a reader.

**Tests.** `test_running_client_continues_under_the_replacement_credential` and `test_reader_of_a_replaced_image_continues_under_the_replacement_credential`.

**Cost.** None.
