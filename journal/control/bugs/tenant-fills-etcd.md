# A tenant within its quotas filled etcd

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the HTTP API. Each restore of a group with 2,048 attachments stored a response of 0.7 MB for an hour, and 33 of them exhausted a quota of 64 MiB.

**Cause.** The limits counted requests, and on each node separately. Groups, and the snapshots of deleted disks, had no bound per project at all.

**Fix.** A token bucket in etcd bounds the bytes of a project's requests and responses on all nodes together. Nodes withdraw 32 KiB at a time, since a counter that every change updates would serialize a project's changes. The other two have limits under `--max-disks`. [Security](../../../docs/security.md#what-a-token-can-store) lists every record with its bound. A request also waits for its project's slot for at most a minute.

**Test.** `StorageAllowanceTest.BoundsTheRecordsOfAProjectOnAllNodesTogether`, `RecordLimitsTest.GroupsAndSnapshotsOfDeletedDisksAreBounded`.

**Cost.** After a burst of about 8,000, a project's tokens get about 16 small changes per second in the whole cluster, instead of 10 on each node. The bucket is a new key, from cluster version 4.
