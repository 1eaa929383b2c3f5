# A failed second XFS device made its node exit at every start

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** a model testing the operator's tools.

**Symptom.** After XFS had shut down, the node exited 40 times in 45 s with "is not mounted".

**Cause.** XFS then fails even `statx`. The mount check took that for a missing mount, and ran before failed devices were left out.

**Fix.** Failed devices are left out first, and keep their recorded mount points. `EIO` from `statx` counts as mounted, so a failed first device is reported with its own error.

**Test.** `test_node_starts_without_an_xfs_device_that_has_shut_down`.

**Cost.** The tests need `xfsprogs`.
