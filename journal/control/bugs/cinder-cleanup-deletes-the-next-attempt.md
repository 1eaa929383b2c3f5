# Cinder's cleanup of a failed creation deleted the volume that it had since created

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the OpenStack drivers.

**Symptom.** After an outage of the API of two to four minutes, the disks of four written volumes were deleted.

**Cause.** Cinder reschedules first, and then deletes the failed attempt's disk. Both attempts use one name, and the deletion was retried until the API returned.

**Fix.** Cinder clears the volume's host before it reschedules, and the driver then deletes nothing. The next attempt takes over the disk, and copies an image onto it in full.

**Tests.** `test_cleanup_of_a_rescheduled_creation_keeps_the_disk_of_the_next_attempt`.

**Cost.** A disk stays behind if no later attempt in that cluster succeeds, as a model testing this fix showed: `test_creation_that_fails_for_good_leaves_no_disk` is expected to fail. It has no tenant's data, and the old bug lost data, so the fix stays. Left to try: a deletion that compares a label of its own attempt.
