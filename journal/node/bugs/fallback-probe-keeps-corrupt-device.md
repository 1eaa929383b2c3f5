# `fallback_probe` kept a node from leaving out a corrupt device

Date: 2027-01-09. Commit: 2e29467. Status: fixed.

**Found** by a model testing [that file](corrupt-probe-file-stops-node.md), whose fix caused most of this bug. On a second device, one zeroed sector destroyed the inodes of `probe` and a neighboring file. The node exited at each start, so its log and its healthy device were down too.

**Cause.** The device passed the probe with `fallback_probe`, and a later step needed the other file. With ext4's metadata checksums the error is `EBADMSG`, which did not count as a device's failure.

**Fix.** The start uses the fallback only if every other entry of the directory can be looked up, and `EBADMSG` counts.

**Test.** `test_second_device_with_two_corrupt_inodes_is_left_out`.

**Cost.** One listing of a directory whose `probe` cannot be opened.
