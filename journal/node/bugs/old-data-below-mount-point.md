# A node started on old data below the mount point of its missing device

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** a model testing the operator's tools.

**Symptom.** A node had once run in a directory over which a device was later mounted. With that device unmounted it started on the old files, and the health was `ok`.

**Cause.** The mount check skipped every directory that had an `identity`.

**Fix.** Before it registers, a node checks every directory against the mount point in etcd. Each directory also holds its mount point in a file, so data that an operator has moved off its device, or that a service
manager had bind-mounted, still starts: only older data has another mount point, or none.

**Rejected.** Refusing whenever the mount is missing, which would leave no way to keep a path after moving its data.

**Test.** `test_older_data_below_a_mount_point_is_refused_but_moved_data_is_accepted`.

**Cost.** One small file per directory, which older releases ignore, and one more etcd transaction per start.
