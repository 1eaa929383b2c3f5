# Journal: backup

Generated by `scripts/index-journal`.

- [Open problems: backup](open-problems.md)
- [Safety rules: backup](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Points as layer stacks in a chain of manifests](decisions/bucket-format.md) | 2027-01-10 | current |
| [Shards, and clones that start from their image](decisions/shards-and-clones.md) | 2027-01-10 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [First runs of backup and restore](measurements/first-runs.md) | 2027-01-10 | recorded |
| [Rates of backup and restore](measurements/rates.md) | 2027-01-10 | recorded |

## Bugs

| entry | date | status |
|---|---|---|
| [A failed upload held the quota until a collection cycle](bugs/abandoned-upload.md) | 2027-01-10 | fixed |
| [`init --key-file` recorded an absolute path](bugs/absolute-key-path.md) | 2027-01-10 | fixed |
| [One backdated PUT made a locked backup unreadable](bugs/backdated-version.md) | 2027-01-10 | fixed |
| [Manifests that were copied from another shard replaced a shard](bugs/copied-manifests.md) | 2027-01-10 | fixed |
| [One damaged frame made all later points unrestorable](bugs/damaged-frame.md) | 2027-01-10 | fixed |
| [Promoted disks got the rate limits of the standby's default project](bugs/default-limits.md) | 2027-01-10 | fixed |
| [A truncated listing without a marker was repeated without end](bugs/endless-listing.md) | 2027-01-10 | fixed |
| [The backup reported successes that it did not have](bugs/false-successes.md) | 2027-01-10 | fixed |
| [Restores dropped `--max-history`](bugs/history-quota.md) | 2027-01-10 | fixed |
| [The documented permissions never deleted an expired object](bugs/insufficient-permissions.md) | 2027-01-10 | fixed |
| [An interrupted import held its project's quota](bugs/interrupted-import.md) | 2027-01-10 | fixed |
| [A catalog of over 40 MiB stopped the backup](bugs/large-catalog.md) | 2027-01-10 | fixed |
| [One project's rate limits stopped the points of all disks](bugs/limited-disks.md) | 2027-01-10 | fixed |
| [One longer lock stopped all renewals](bugs/longer-lock.md) | 2027-01-10 | fixed |
| [One lost pack kept all groups and quotas from being restored](bugs/lost-pack-blocks-groups.md) | 2027-01-10 | fixed |
| [A 403 for a missing pack stopped the indexes](bugs/missing-pack-as-403.md) | 2027-01-10 | fixed |
| [Two clusters that were each other's standby created disks without end](bugs/mutual-standbys.md) | 2027-01-10 | fixed |
| [A backup saved an older snapshot of etcd once that had passed the saved revision](bugs/older-snapshot-passes-saved-revision.md) | 2027-01-10 | fixed |
| [After one invalid manifest, a standby could not be promoted](bugs/promotion-after-invalid-manifest.md) | 2027-01-10 | fixed |
| [`promote --time` deleted the standby's newer disks](bugs/promotion-deletes-newer-disks.md) | 2027-01-10 | fixed |
| [Deploying a lost site again emptied its backup and its standby](bugs/redeployed-source.md) | 2027-01-10 | fixed |
| [A repeated restore failed for a group's member, and after a change of labels](bugs/repeated-restore.md) | 2027-01-10 | fixed |
| [A backup stopped once the nodes of its configuration were replaced](bugs/replaced-nodes.md) | 2027-01-10 | fixed |
| [A disk that fitted its project's quota could not be restored](bugs/restore-beyond-quota.md) | 2027-01-10 | fixed |
| [A disk whose retention exceeded a later quota could not be restored](bugs/retention-quota.md) | 2027-01-10 | fixed |
| [A disk that left its group and returned stayed outside it](bugs/returning-member.md) | 2027-01-10 | fixed |
| [After a restart, the saved timestamp covered unsaved writes](bugs/saved-time-after-restart.md) | 2027-01-10 | fixed |
| [With a slow clock on the backup's host, `--time` restored later writes](bugs/slow-host-clock.md) | 2027-01-10 | fixed |
| [`promote` took the projects of the shard that it ended last](bugs/stale-projects.md) | 2027-01-10 | fixed |
| [After an accepted loss on a standby, `promote` published a disk that never existed](bugs/standby-after-accepted-loss.md) | 2027-01-10 | fixed |
| [A standby could not tell an idle source from a stopped backup](bugs/standby-of-stopped-backup.md) | 2027-01-10 | fixed |
| [A token of the default project reached the standby's disks](bugs/tokens-reach-standby.md) | 2027-01-10 | fixed |
| [Only a file lock kept two hosts from updating one standby](bugs/two-followers.md) | 2027-01-10 | fixed |
| [Two writers kept a large disk from being saved](bugs/two-writers.md) | 2027-01-10 | fixed |
| [A restore could leave an image unpublished, and clones without their image](bugs/unfinished-publication.md) | 2027-01-10 | fixed |
| [After a damaged manifest, the error named no usable time](bugs/unusable-time.md) | 2027-01-10 | fixed |
| [With a damaged recent manifest, `verify` printed no report](bugs/verify-without-report.md) | 2027-01-10 | fixed |
| [A standby missed another client's write during an interrupted update](bugs/writer-during-interrupted-update.md) | 2027-01-10 | fixed |
| [One wrong time from the bucket's side expired all earlier points](bugs/wrong-server-time.md) | 2027-01-10 | fixed |
