# Journal: control

Generated by `scripts/index-journal`.

## Decisions

| entry | date | status |
|---|---|---|
| [Blocked ports and dropped large packets](decisions/blocked-services.md) | 2027-01-10 | current |
| [The control plane and the command line](decisions/control-plane.md) | 2027-01-08 | current |
| [Commands that destroy or misread](decisions/destructive-commands.md) | 2027-01-08 | current |
| [The HTTP API translates into the changes of the command line](decisions/http-api.md) | 2027-01-10 | current |
| [Telling a loaded node from a slow one](decisions/load-is-not-slowness.md) | 2027-01-10 | current |
| [OpenStack gets a project per tenant, and Nova looks up export names](decisions/openstack.md) | 2027-01-10 | current |
| [Peer health and failed devices](decisions/peer-health.md) | 2027-01-08 | current |
| [Usage is sampled into a ledger, and latency is measured with the loop's cached time](decisions/usage.md) | 2027-01-10 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [A change of the HTTP API costs what its requests to etcd cost](measurements/api-requests-to-etcd.md) | 2027-01-10 | recorded |
| [The HTTP API with 100,000 disks, and under a flood](measurements/http-api.md) | 2027-01-10 | superseded |

## Bugs

| entry | date | status |
|---|---|---|
| [Three errors of the HTTP API named no field](bugs/api-errors-without-a-field.md) | 2027-01-10 | fixed |
| [An attachment and its grant diverged](bugs/attachment-and-grant-diverge.md) | 2027-01-10 | fixed |
| [A node whose own clients filled its link counted as slow](bugs/busy-link-counts-as-slow.md) | 2027-01-10 | fixed |
| [A change was applied after its failure had been reported](bugs/change-applied-after-its-failure.md) | 2027-01-10 | fixed |
| [Older nodes applied changes wrongly during the upgrade](bugs/changes-during-upgrade.md) | 2027-01-09 | fixed |
| [Cinder's cleanup of a failed creation deleted the volume that it had since created](bugs/cinder-cleanup-deletes-the-next-attempt.md) | 2027-01-10 | fixed |
| [A copying retype dropped a token's snapshots and groups](bugs/cinder-copy-drops-snapshots.md) | 2027-01-10 | fixed |
| [A copying retype dropped the data beyond Cinder's size](bugs/cinder-copy-truncates-a-grown-disk.md) | 2027-01-10 | fixed |
| [Deleting the target of an interrupted Cinder migration deleted the source's disk](bugs/cinder-deletes-the-source-of-a-migration.md) | 2027-01-10 | fixed |
| [An evacuated guest kept writing to a multiattach volume](bugs/cinder-evacuation-leaves-a-shared-writer.md) | 2027-01-10 | fixed |
| [A Cinder group snapshot removed a volume that was being added](bugs/cinder-group-snapshot-drops-a-member.md) | 2027-01-10 | fixed |
| [Concurrent multiattach operations left a host unfenced, or revoked a used export](bugs/cinder-multiattach-race.md) | 2027-01-10 | fixed |
| [After a Cinder retype, `varve:time` gave a partial copy](bugs/cinder-retype-hides-history.md) | 2027-01-10 | fixed |
| [A live migration reused a leftover attachment, which the source's first write revoked](bugs/cinder-reuses-an-older-attachment.md) | 2027-01-10 | fixed |
| [A Cinder snapshot whose creation was interrupted gave the volume's present state](bugs/cinder-snapshot-without-location.md) | 2027-01-10 | fixed |
| [Deleting a stale Cinder volume deleted another volume's disk of the same name](bugs/cinder-stale-volume-deletes-a-reused-name.md) | 2027-01-10 | fixed |
| [A command fails over a very slow link although its fold later completes](bugs/command-fails-before-put-timeouts-have-grown.md) | 2027-01-09 | fixed |
| [A command failed if its fold took over 30 s](bugs/command-fails-on-slow-fold.md) | 2027-01-09 | fixed |
| [A command waited for ever on a node that had lost etcd](bugs/command-waits-on-node-without-etcd.md) | 2027-01-09 | fixed |
| [One cut link made commands fail](bugs/commands-over-cut-link.md) | 2027-01-09 | fixed |
| [Commands stayed on a node that was cut off](bugs/commands-stay-on-cut-off-node.md) | 2027-01-09 | fixed |
| [Concurrent `node add` commands gave several hosts one id](bugs/concurrent-node-add.md) | 2027-01-09 | fixed |
| [The API listed a diff in quadratic time](bugs/diff-pages-take-quadratic-time.md) | 2027-01-10 | fixed |
| [A drain was complete before etcd knew](bugs/drain-ends-before-publication.md) | 2027-01-09 | fixed |
| [`node drain --wait` outlived a cancellation, and could end before a repair](bugs/drain-wait.md) | 2027-01-09 | fixed |
| [A replay whose node failed did not say that it was partial](bugs/failed-node-hides-partial-replay.md) | 2027-01-10 | fixed |
| [SIGTERM did not end `restore-many` during an outage of etcd](bugs/interrupted-restore-many-waits-for-etcd.md) | 2027-01-09 | fixed |
| [A move by the balancer made the health `degraded`](bugs/move-degrades-health.md) | 2027-01-10 | fixed |
| [Nova's lookup gave a detached server another server's attachment](bugs/nova-adopts-another-attachment.md) | 2027-01-10 | fixed |
| [An older node ignored a command's new options](bugs/older-node-ignores-options.md) | 2027-01-10 | fixed |
| [An outage ends when one of its three nodes is removed](bugs/outage-with-a-removed-node.md) | 2027-01-09 | fixed |
| [A paused node finished a change after its command had failed](bugs/paused-coordinator.md) | 2027-01-09 | fixed |
| [The Python client raised a final error for a restore that it had applied](bugs/python-client-hides-an-applied-change.md) | 2027-01-10 | fixed |
| [A creation beside the end of an upload exceeded the quota](bugs/quota-exceeded-beside-upload.md) | 2027-01-10 | fixed |
| [A disk kept a rate limit above the lowered quota](bugs/rate-limit-above-lowered-quota.md) | 2027-01-10 | fixed |
| [A refused deletion of a project had revoked its tokens](bugs/refused-project-deletion-revokes-tokens.md) | 2027-01-10 | fixed |
| [The Python client's retries moved a relative time forward](bugs/relative-time-moves-with-retries.md) | 2027-01-10 | fixed |
| [`node remove` accepted a node seconds after its left-out device had returned](bugs/removal-after-device-returns.md) | 2027-01-09 | fixed |
| [`node remove` accepted a node whose device had just been listed again](bugs/removal-after-relisted-device.md) | 2027-01-10 | fixed |
| [One removal and two empty nodes left the health `ok`](bugs/removal-and-two-empty-nodes-hide-loss.md) | 2027-01-09 | fixed |
| [`node remove` accepted the running node with the last copy of every block](bugs/removal-below-three-members.md) | 2027-01-09 | fixed |
| [A loss that was long repaired made two dead nodes need `--force`](bugs/removal-counts-repaired-loss.md) | 2027-01-09 | fixed |
| [`node remove` deleted last copies while two nodes were refilled](bugs/removal-during-refill.md) | 2027-01-09 | fixed |
| [`node remove` accepted running nodes whose left-out devices held last copies](bugs/removal-ignores-excluded-device.md) | 2027-01-09 | fixed |
| [`node remove` gave up a stopped node while two members restored their fragments](bugs/removal-ignores-fragment-refill.md) | 2027-01-09 | fixed |
| [`node remove` ignored the fragments of a node that joins had replaced in a group](bugs/removal-ignores-holder-replaced-by-join.md) | 2027-01-09 | fixed |
| [`node remove` and `node drain --wait` ignored the log](bugs/removal-ignores-log.md) | 2027-01-09 | fixed |
| [`node remove` gave up a stopped node after two nodes had been added](bugs/removal-ignores-new-members.md) | 2027-01-09 | fixed |
| [`node remove` ignored the fragments of a stopped former holder](bugs/removal-ignores-stopped-former-holder.md) | 2027-01-09 | fixed |
| [`node remove` missed a loss that was published during an update of the table](bugs/removal-misses-concurrent-loss.md) | 2027-01-09 | fixed |
| [A drain or a later loss ended the protection of left-out devices](bugs/removal-of-drained-excluded-devices.md) | 2027-01-09 | fixed |
| [Removing three draining nodes in a loop lost their fragments](bugs/removal-of-draining-nodes-together.md) | 2027-01-09 | fixed |
| [A node that was removed while disconnected made a restore need `--force`](bugs/removed-node-needs-force.md) | 2027-01-09 | fixed |
| [`restore-many` is not atomic after its checks](bugs/restore-many-is-not-atomic.md) | 2027-01-09 | fixed |
| [`restore-many` restored another disk's state](bugs/restore-many-resolves-names-twice.md) | 2027-01-09 | fixed |
| [The revert of `restore-many` discarded acknowledged writes](bugs/restore-many-revert-discards-writes.md) | 2027-01-09 | fixed |
| [The revert of `restore-many` rewound the disk of a running VM](bugs/restore-many-revert-rewinds-readers.md) | 2027-01-09 | fixed |
| [`accept-loss` of thousands of disks reported an outage, and lost its result](bugs/result-exceeds-audit-record.md) | 2027-01-10 | fixed |
| [A resumed upload published the file's tail as the image](bugs/resumed-upload-stores-tail.md) | 2027-01-10 | fixed |
| [A retried `PATCH` was applied over a later change](bugs/retry-applies-change-again.md) | 2027-01-10 | fixed |
| [The revert of `restore-many` hid an earlier deleted disk from `undelete`](bugs/revert-hides-deleted-disk.md) | 2027-01-09 | fixed |
| [The revert of `restore-many` lifted the fence of a direct client](bugs/revert-lifts-direct-fence.md) | 2027-01-09 | fixed |
| [A reverted line lifted the fence of an earlier restore](bugs/revert-lifts-earlier-fence.md) | 2027-01-09 | fixed |
| [A reverted line of `restore-many` left a running client fenced](bugs/reverted-line-leaves-client-fenced.md) | 2027-01-09 | fixed |
| [The health stayed `ok` when a node restarted without the role `log`](bugs/role-removed-unnoticed.md) | 2027-01-09 | fixed |
| [`cluster audit --settle` denied a change whose record had been trimmed](bugs/settle-denies-trimmed-change.md) | 2027-01-09 | fixed |
| [One stalled disk blocked every request of `cinder-volume`](bugs/stalled-disk-blocks-cinder.md) | 2027-01-10 | fixed |
| [A node dropped the role `store` while it held fragments](bugs/store-role-dropped-with-fragments.md) | 2027-01-09 | fixed |
| [A successful response had made-up zeros, or lacked the new export names](bugs/success-with-empty-result.md) | 2027-01-10 | fixed |
| [A suspended restore command restored again a day later](bugs/suspended-command-restores-again.md) | 2027-01-10 | fixed |
| [A suspended Python client restored a second time](bugs/suspended-python-client-restores-again.md) | 2027-01-10 | fixed |
| [A tenant within its quotas filled etcd](bugs/tenant-fills-etcd.md) | 2027-01-10 | fixed |
| [An undeletion or a replay left a VM without a valid named attachment](bugs/undeleted-volume-has-no-attachment.md) | 2027-01-10 | fixed |
| [Failed folds and restored copies in clusters with older nodes (no loss)](bugs/unexplained-errors-in-mixed-clusters.md) | 2027-01-09 | fixed |
| [A rolling upgrade waited for a check that needs the upgrade](bugs/upgrade-waits-for-reference-check.md) | 2027-01-10 | fixed |
| [An upload with a used key and another body was confirmed](bugs/upload-key-ignores-body.md) | 2027-01-10 | fixed |
| [An upload completed after its token had been revoked](bugs/upload-outlasts-its-token.md) | 2027-01-10 | fixed |
| [The usage lost the requests between a disk's last sample and its removal](bugs/usage-loses-requests-of-removed-disk.md) | 2027-01-10 | fixed |
