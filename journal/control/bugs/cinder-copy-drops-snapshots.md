# A copying retype dropped a token's snapshots and groups

Date: 2027-01-10. Commit: 4ae8e8c4. Status: fixed.

**Found by** a model reading the OpenStack drivers.

**Cause.** Cinder refuses to copy a volume with snapshots or a group, but knows only its own. It deleted the source with those that a token had made, and the copy lacked the exclusion from backups.

**Fix.** The driver refuses the copy, and names what it would lose.

**Test.** `test_copy_of_a_disk_with_a_tokens_snapshot_or_group_is_refused`.

**Cost.** The tenant or the administrator removes them first. A snapshot that is created during the copy still goes with the source.
