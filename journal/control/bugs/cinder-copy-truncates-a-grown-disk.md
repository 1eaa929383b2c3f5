# A copying retype dropped the data beyond Cinder's size

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** A token had grown the disk. The migration succeeded with the first GiB, and deleted the source.

**Cause.** Cinder copies `volume.size`, which does not follow the API.

**Fix.** `before_volume_copy` refuses, and says to extend the volume.

**Tests.** `test_copy_of_a_disk_that_a_token_has_grown_is_refused`.

**Cost.** One request per copy.
