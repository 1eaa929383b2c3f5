# An older release started on upgraded directories

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing recoveries and upgrades.

**How it showed.** After a recovery in an etcd from an older snapshot, de1f7e8 ran on the snapshot's keys, and served the state before the upgrade. Without a recovery it exited, but this release then refused that node as replaced (KI-106).

**Cause.** Only etcd had the cluster version, and an older release changes files before it reads that.

**Fix.** From cluster version 4, each `identity` file has `version=2`, which older releases refuse first. One byte changes in place, so a full device does not prevent it.

**Tests.** `test_previous_release_changes_no_file_after_the_upgrade`, `test_directories_exclude_older_releases` and `IdentityExcludesOlderReleasesAndANewerOneExcludesThis`.

**Cost.** The older release says that the directory belongs to another node. A node that is stopped while the version rises is marked at its next start.
