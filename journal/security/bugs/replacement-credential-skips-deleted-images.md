# Replacing a credential silently skipped a deleted image

Date: 2027-01-09. Commit: 5611ba6. Status: open.

**Found** by a model testing the [documented replacement](replacement-credential-lacks-grants.md). A QEMU read an image that had been deleted and imported again. The commands printed nothing, and after the gateway's restart its reads got `EPERM`.

**Cause.** `client grant` takes only live names, and the loop reported no grant that it skipped.

**Fix.** The loop prints each one, and the page says to shut those VMs down first.

**Still open.** Such a reader cannot continue under the new credential. That needs `client grant` to take a deleted `NAME:ID`, which was not tried.

**Tests.** `test_running_client_continues_under_the_replacement_credential` checks the output. `test_reader_of_a_replaced_image_continues_under_the_replacement_credential` is expected to fail.

**Cost.** None.
