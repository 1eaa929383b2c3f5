# One backdated PUT made a locked backup unreadable

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** Four bytes, put with `x-minio-source-mtime`, hid the manifest of that key.

**Cause.** Readers took the version that the server listed as the oldest, and the client can select that order.

**Fix.** Readers try each version, and `previous_hash` selects one of two authentic manifests. A writer lists before its put too, so that a lost commit rarely leaves a version. Expiry locks every version with a pack's size, which needs no recorded version id and so also serves older and replicated buckets. `verify` counts only the lock of a genuine version.

**Test.** `VersionResolverTest`, `test_backdated_versions_hide_nothing_and_both_files_can_move`.

**Cost.** One more listing per commit.
