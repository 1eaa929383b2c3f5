# Journal: meta

Generated by `scripts/index-journal`.

- [Safety rules: metadata](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Cluster time and uptime](decisions/cluster-time.md) | 2027-01-08 | current |
| [Cluster version 3, migrations, and the end of rolling upgrades from older releases](decisions/cluster-version-3.md) | 2027-01-10 | current |
| [The cluster version](decisions/cluster-version.md) | 2027-01-08 | current |
| [The etcd client](decisions/etcd-client.md) | 2027-01-08 | current |
| [A forced recovery](decisions/forced-recovery.md) | 2027-01-10 | current |
| [The metadata journal, and recovery from the loss of etcd](decisions/metadata-journal.md) | 2027-01-10 | current |
| [One wait for a sync in each frame of the metadata journal](decisions/one-sync-per-frame.md) | 2027-01-10 | current |
| [Fewer periodic requests](decisions/periodic-requests.md) | 2027-01-10 | current |
| [The rollback check of etcd](decisions/rollback-check.md) | 2027-01-10 | current |
| [One transaction runner and one session](decisions/transaction-runner.md) | 2027-01-10 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [What etcd cost per write](measurements/etcd-cost.md) | 2027-01-08 | recorded |

## Bugs

| entry | date | status |
|---|---|---|
| [etcd's quota and certificates](bugs/etcd-quota-and-certificates.md) | 2027-01-09 | limit |
| [An unverified start on two wrong clocks refuses times at which all clocks were right](bugs/unverified-start-refuses-earlier-times.md) | 2027-01-09 | limit |
| [After a backward correction of the clocks, a restore by time lacked writes](bugs/backward-correction-repeats-times.md) | 2027-01-09 | fixed |
| [After an unverified start, a restore by time contained later writes](bugs/clamped-timestamps-hide-an-ambiguous-time.md) | 2027-01-09 | fixed |
| [A restore by time was wrong while cluster time was off](bugs/clock-error-has-no-bound.md) | 2027-01-09 | fixed |
| [A recovery could be confirmed while a sealed disk had no clone](bugs/confirmation-ignores-pending-clones.md) | 2027-01-10 | fixed |
| [One cut-off node let `reset-etcd` pass on a working etcd](bugs/cut-off-coordinator-passes-the-guard.md) | 2027-01-10 | fixed |
| [A node without files joined an etcd that had started without its data](bugs/empty-node-joins-empty-etcd.md) | 2027-01-09 | fixed |
| [The first upgraded node did not start although etcd had a quorum](bugs/first-upgraded-node-counts-removed-members.md) | 2027-01-09 | fixed |
| [A forced recovery used the sequence numbers of lost writes again](bugs/forced-recovery-reuses-sequences.md) | 2027-01-10 | fixed |
| [A forced recovery went on with an older journal after a node failed during it](bugs/forced-recovery-takes-an-older-journal.md) | 2027-01-10 | fixed |
| [A plaintext cluster used another cluster's etcd, and dropped acknowledged writes](bugs/foreign-etcd-member.md) | 2027-01-09 | fixed |
| [One frozen node has the times of its freeze refused for all disks](bugs/frozen-node-refuses-times.md) | 2027-01-09 | fixed |
| [A full transaction was not guarded](bugs/full-transaction-is-unguarded.md) | 2027-01-09 | fixed |
| [The health was `ok` while two nodes could not write their metadata journals](bugs/health-ignores-failed-journals.md) | 2027-01-10 | fixed |
| [`disk log --from-time` omitted writes after an ambiguous time](bugs/log-from-ambiguous-time-omits-writes.md) | 2027-01-09 | fixed |
| [One tenant's labels gave other tenants `EIO`, and aborted a node](bugs/merged-transaction-exceeds-etcd-limit.md) | 2027-01-10 | fixed |
| [Two wrong clocks set the cluster's time](bugs/minority-sets-cluster-time.md) | 2027-01-09 | fixed |
| [One node's monotonic clock misdated its writes](bugs/monotonic-clock-misdates-writes.md) | 2027-01-09 | fixed |
| [A snapshot that moved to the clone of a sealed disk counted whole](bugs/moved-snapshot-counts-whole.md) | 2027-01-10 | fixed |
| [A node without progress stays on an older member of etcd](bugs/node-without-progress-stays-on-an-older-member.md) | 2027-01-10 | fixed |
| [Nodes accept an etcd that was restored from an older snapshot](bugs/older-etcd-is-accepted.md) | 2027-01-10 | fixed |
| [A plaintext cluster swept the store of another cluster](bugs/other-cluster-on-reused-host.md) | 2027-01-09 | fixed |
| [History expired during an outage](bugs/outage-counts-as-uptime.md) | 2027-01-09 | fixed |
| [The clone of a sealed disk got its project's lower maximum retention](bugs/recovery-clone-loses-its-retention.md) | 2027-01-10 | fixed |
| [A recovery undid a confirmed drain, and lost a disk after a damaged last frame](bugs/recovery-undoes-confirmed-changes.md) | 2027-01-10 | fixed |
| [A restore to a repeated time included later writes](bugs/repeated-time-has-later-writes.md) | 2027-01-09 | fixed |
| [A resize during a start on wrong clocks got the times of other disks refused](bugs/resize-on-wrong-clocks-refuses-other-disks.md) | 2027-01-09 | fixed |
| [A restart during an unverified start refuses times although all clocks are right](bugs/restart-in-unverified-start-refuses-times.md) | 2027-01-09 | fixed |
| [A second recovery while the log opens stalls disks (KI-70)](bugs/restart-while-the-log-opens.md) | 2027-01-10 | fixed |
| [After a recovery, a returning node answered from the former keys](bugs/returning-node-reads-former-keys.md) | 2027-01-10 | fixed |
| [A node with another node's directory waited for ever, and blamed etcd](bugs/reused-directory-blames-etcd.md) | 2027-01-09 | fixed |
| [The data of a sealed disk counted against the history quota](bugs/sealed-data-counts-as-history.md) | 2027-01-10 | fixed |
| [A sealed disk's history expired by a retention whose increase was lost](bugs/sealed-history-expires-by-an-undone-retention.md) | 2027-01-10 | fixed |
| [One slow sample put a starting clock 0.3 s off](bugs/slow-sample-sets-start-time.md) | 2027-01-09 | fixed |
| [A former owner whose clock stopped served a stale read](bugs/stale-read-after-stopped-clock.md) | 2027-01-09 | fixed |
| [A node with a stalled log device never restarted after a recovery](bugs/stalled-device-blocks-restart-after-recovery.md) | 2027-01-10 | fixed |
| [A disk that was undeleted after a confirmed recovery took no client](bugs/undeleted-disk-awaits-its-sealing.md) | 2027-01-10 | fixed |
| [One wrong clock kept three of five nodes from starting](bugs/wrong-clock-blocks-start.md) | 2027-01-09 | fixed |
