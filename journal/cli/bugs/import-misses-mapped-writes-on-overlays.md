# An import missed mapped writes on FUSE and on some overlays

Date: 2027-01-09. Commit: 5611ba6. Status: fixed.

**Found** by a model testing the [fix for mapped writes](import-misses-mapped-writes.md). On bindfs, and on an overlay that is `volatile` or on tmpfs, the import published a state that the file never had.

**Cause.** An overlay hides tmpfs from `fstatfs`, and a volatile one ignores the sync. By inference, FUSE updates the modification time only at writeback.

**Fix.** A file on an overlay or on FUSE is synced, and also checksummed before and after the import. A second sync on FUSE would be cheaper, but depends on each server's handling of times.

**Test.** `test_mapped_write_on_an_overlay_is_refused`. FUSE was checked by hand with bindfs.

**Cost.** Such a file, which includes any in a container's root or on sshfs, is read twice more. Not measured.
