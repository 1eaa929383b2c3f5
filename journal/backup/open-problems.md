# Open problems: backup

- The settings in the bucket, the number of shards and the key cannot be changed.
- Each round costs one query per owned disk, also for an idle one. One query per stream would do.
- After an invalid manifest in the current chain, the backup cannot continue under its prefix.
- Two hosts that update one standby undo each other's work. A follower detects the other's writes by counting its own, which misses them if it also resends writes during that update.
- A standby writes an image's blocks once per clone.
- A prefix with the manifests of two backups, neither of which a current writer has written there, is refused.
- Each shard's process lists all disks in every round.
- Only MinIO was tested. The behaviour of other servers is taken from Amazon's documentation.
