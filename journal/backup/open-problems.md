# Open problems: backup

- The targets of 300 MB/s saved and 500 MB/s restored are not measured on a quiet machine. Each uploaded byte gets SHA-256 twice and MD5 once.
- A clone's first point reads the whole disk. It should begin with the layers of its image's point.
- No setting excludes a disk, the settings in the bucket cannot be changed, and `verify` cannot compare points with the cluster.
- One process writes the whole chain. A manifest is written only after a change, so a standby cannot tell an idle source from a stopped backup.
- A disk whose fold is stuck looks idle to the backup.
- After an invalid manifest in the current chain, the backup cannot continue under its prefix.
- Only a file lock keeps two hosts from updating one standby.
- An image that a restore has created just before a failure is not published by the repeated restore.
- Only MinIO was tested. The behaviour of other servers is taken from Amazon's documentation.
