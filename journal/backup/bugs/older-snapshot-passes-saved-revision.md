# A backup saved an older snapshot of etcd once that had passed the saved revision

Date: 2027-01-10. Commit: 4ae8e8c4. Status: fixed.

**Found by** a model testing the [fix of a redeployed source](redeployed-source.md).

**How it showed.** After a salvage from a snapshot, the writer was refused only while etcd's revision was below the saved one. If its first round came later, it dropped the points of newer disks.

**Cause.** The rewind was inferred from a revision, which every change raises.

**Fix.** Before each manifest, the writer records its number in etcd, under the shard's id. Only that shard's manifests raise the number, so an older snapshot never catches up. The record follows every read for the manifest, so a snapshot that has it lacks nothing that is saved.
One counter for all shards would have let one shard raise it for another. A forced recovery can lose the last record, and is confirmed by an administrator, so its import writes its count, which exempts earlier manifests.

**Tests.** `RefusesAnOlderSnapshotOfEtcdAtAnyRevision` and `test_salvaged_snapshot_of_etcd_replaces_no_point`.

**Cost.** One write of etcd per manifest, one read per round, and a key per shard that is never removed.
