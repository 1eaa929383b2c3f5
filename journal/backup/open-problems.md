# Open problems: backup

- The settings in the bucket, the number of shards and the key cannot be changed.
- A manifest is written only after a change, so a standby cannot tell an idle source from a stopped backup.
- Each round costs one query per owned disk, also for an idle one. One query per stream would do.
- A restore that refuses a changed disk sets no quotas.
- After an invalid manifest in the current chain, the backup cannot continue under its prefix.
- Only a file lock keeps two hosts from updating one standby.
- An image that a restore has created just before a failure is not published by the repeated restore.
- A standby writes an image's blocks once per clone, and its disks do not know their image after the promotion.
- Each shard's process lists all disks in every round.
- Only MinIO was tested. The behaviour of other servers is taken from Amazon's documentation.
