# Manifests that were copied from another shard replaced a shard

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** The bucket's credential copied the objects of a shard with higher numbers to another shard's prefix. That shard's disks were gone from every time, and `verify` passed.

**Cause.** An object's key is derived from its name relative to the prefix, an index needs no predecessor, and nothing compared `backup_id` or `shard_index`.

**Fix.** `VersionResolver` ignores the manifests of another shard or backup, and a writer puts its own version over them. A header records the location to which it was written, which selects one of two backups with one key. Deriving keys from the full name was rejected: existing and replicated buckets would be unreadable. Always refusing a prefix with two backups was rejected: the credential could then still destroy every point.

**Test.** `IgnoresTheManifestsOfAnotherShardOrBackup`, `EveryPointRestoresAfterAnyRequestsOfTheCredential`.

**Cost.** Where no manifest has the current location, each command reads all manifests once.
