# Journal: disk

Generated by `scripts/index-journal`.

- [Open problems](open-problems.md)
- [Safety rules: ownership and attachments](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Changes of several disks are operations with holds and intents](decisions/atomic-operations.md) | 2027-01-10 | current |
| [A detachment is a log entry](decisions/detachments-in-the-log.md) | 2027-01-10 | current |
| [The disk server](decisions/disk-server.md) | 2027-01-08 | current |
| [A window for busy readers](decisions/fair-reads.md) | 2027-01-10 | current |
| [Order the writes of a VM's disks with floors, and select states with cuts](decisions/floors-and-cuts.md) | 2027-01-10 | current |
| [A fold always frees the log](decisions/fold-frees-the-log.md) | 2027-01-10 | current |
| [What limited the fold's rate](decisions/fold-throughput.md) | 2027-01-10 | current |
| [What a byte costs after the log, and hashing it before](decisions/hashing-logged-writes.md) | 2027-01-10 | current |
| [Large reads without read-ahead into the cache](decisions/large-reads-without-read-ahead.md) | 2027-01-10 | current |
| [Large writes](decisions/large-writes.md) | 2027-01-08 | current |
| [The balancer ignores a burst that has ended](decisions/load-without-bursts.md) | 2027-01-10 | current |
| [Moving the disk that causes the load](decisions/moving-the-dominant-disk.md) | 2027-01-08 | current |
| [Overdue writes pass the fair queue](decisions/overdue-writes.md) | 2027-01-10 | current |
| [Pacing writes by the free backlog space](decisions/pacing-writes.md) | 2027-01-10 | current |
| [Partial writes](decisions/partial-writes.md) | 2027-01-08 | current |
| [A large write is acknowledged from its fragments](decisions/payload-stripes.md) | 2027-01-10 | current |
| [The read path](decisions/read-path.md) | 2027-01-08 | current |
| [Short folds on a slow store, and backlogs that spread](decisions/short-folds-and-spread-backlogs.md) | 2027-01-10 | current |
| [A snapshot is a record beside its disk, with a head of one state](decisions/snapshots.md) | 2027-01-10 | current |
| [Cheap changes of owner](decisions/takeover.md) | 2027-01-08 | current |
| [Windows that follow the measured delay](decisions/windows-from-measured-delay.md) | 2027-01-10 | current |

## Measurements

| entry | date | status |
|---|---|---|
| [How far the fold is from its floor](measurements/floor-of-the-fold.md) | 2027-01-10 | recorded |
| [What a write costs after its acknowledgement](measurements/fold-cost.md) | 2027-01-09 | recorded |
| [`restore-many` of 2,000 disks](measurements/restore-many.md) | 2027-01-10 | recorded |
| [Two paused owners](measurements/two-paused-owners.md) | 2027-01-10 | recorded |

## Bugs

| entry | date | status |
|---|---|---|
| [A resize or a change of the retention blocked writes for a whole fold](bugs/resize-and-retention-block-writes.md) | 2027-01-10 | open |
| [Disks that stalled one after another still filled the buffer pool](bugs/stalled-payloads-exceed-overflow.md) | 2027-01-10 | open |
| [A dead client's writes are applied between two clones of `@now`](bugs/abandoned-write-between-two-clones.md) | 2027-01-09 | limit |
| [The balancer stalled a disk for a whole etcd outage](bugs/move-during-etcd-outage.md) | 2027-01-09 | limit |
| [A replacement node is bound to the disk of an earlier reconnection](bugs/replacement-node-is-bound-to-old-disk.md) | 2027-01-09 | limit |
| [An abandoned write replaced an acknowledged one on a shared disk](bugs/abandoned-write-on-shared-disk.md) | 2027-01-09 | fixed |
| [A killed VM's write surfaced between two reads of its successor](bugs/abandoned-write-surfaces-between-reads.md) | 2027-01-09 | fixed |
| [`accept-loss` omits the streams that nobody has fenced](bugs/accept-loss-omits-unfenced-streams.md) | 2027-01-10 | fixed |
| [A nearly full cluster acknowledged large writes that it could not fold](bugs/admission-ignored-the-size-of-a-write.md) | 2027-01-10 | fixed |
| [A disk that an operation had created forgot its image](bugs/atomic-clone-forgets-its-image.md) | 2027-01-10 | fixed |
| [An atomic restore admitted a client that cluster version 2 had fenced](bugs/atomic-restore-lifts-version-2-fence.md) | 2027-01-10 | fixed |
| [Attached disks waited for etcd on three paths](bugs/attached-disks-wait-for-etcd.md) | 2027-01-09 | fixed |
| [A backup stalled the running VM of a rate-limited disk](bugs/backup-stalls-live-disk.md) | 2027-01-09 | fixed |
| [Block status was unaligned, and slow for one extent](bugs/block-status-unaligned-and-slow.md) | 2027-01-10 | fixed |
| [The canonical name of a past state denoted another disk](bugs/canonical-name-of-past-state.md) | 2027-01-09 | fixed |
| [A client's close was recognized by an error's message](bugs/close-recognized-by-message.md) | 2027-01-09 | fixed |
| [A closed past state kept its disk's history from collection](bugs/closed-past-state-stays-pinned.md) | 2027-01-09 | fixed |
| [A dirty bitmap failed after a gateway restart if its base image was deleted](bugs/comparison-fails-after-image-deletion.md) | 2027-01-10 | fixed |
| [Connecting over one cut link fenced a healthy owner](bugs/connecting-fences-live-owner.md) | 2027-01-09 | fixed |
| [The copy of a skipped disk's entries was never repaired](bugs/copy-of-skipped-disk-is-not-repaired.md) | 2027-01-09 | fixed |
| [Two operations on the same disks aborted each other](bugs/crossing-operations-both-fail.md) | 2027-01-10 | fixed |
| [A deleted snapshot expired by the former retention after that was raised](bugs/deleted-snapshot-ignores-raised-retention.md) | 2027-01-10 | fixed |
| [A forced deletion did not fence](bugs/deletion-does-not-fence.md) | 2027-01-09 | fixed |
| [Deleting a disk failed while the store became full](bugs/deletion-fails-as-store-fills.md) | 2027-01-09 | fixed |
| [On a shared disk, a detachment overlooked a writer without a connection](bugs/detach-of-shared-disk-ignores-writer.md) | 2027-01-10 | fixed |
| [`disk info` reported `not_found` for an intact disk](bugs/disk-info-reports-not-found.md) | 2027-01-09 | fixed |
| [Emptied stripe groups made the loss of one rack unavailable](bugs/emptied-group-counts-as-unreadable.md) | 2027-01-09 | fixed |
| [An owner's failure during a detachment left a writer without an attachment](bugs/failed-detachment-leaves-writer.md) | 2027-01-10 | fixed |
| [A failed send counted as the client's close](bugs/failed-send-counts-as-close.md) | 2027-01-10 | fixed |
| [The health was `degraded` while a disk could not be folded](bugs/failing-fold-only-degraded.md) | 2027-01-09 | fixed |
| [A gateway asked only its first successor](bugs/first-successor.md) | 2027-01-09 | fixed |
| [A fold over a very slow link never completed](bugs/fold-fails-on-slow-link.md) | 2027-01-09 | fixed |
| [A client of a rate-limited disk forced folds without limit](bugs/forced-folds-outside-limits.md) | 2027-01-09 | fixed |
| [A group snapshot of a past time dropped the warning of unordered writes](bugs/group-snapshot-omits-order-warning.md) | 2027-01-10 | fixed |
| [A held disk serves its former state after the restore has committed](bugs/held-disk-serves-former-state.md) | 2027-01-10 | fixed |
| [The waiting reads of held disks stopped the large requests of other disks](bugs/held-reads-hold-reply-pool.md) | 2027-01-10 | fixed |
| [History expired before a forced recovery of etcd was confirmed](bugs/history-expires-before-confirmation.md) | 2027-01-10 | fixed |
| [Restores in place retained any amount of data, which no quota counted](bugs/history-quota-ignores-restores.md) | 2027-01-10 | fixed |
| [A long log or export failed after a collection or a crash](bugs/history-read-loses-its-state.md) | 2027-01-09 | fixed |
| [The health was `ok` after a check of three losses that a stopped node had made inconclusive](bugs/inconclusive-check-is-forgotten.md) | 2027-01-09 | fixed |
| [A large unaligned write delays the other disks of its stream](bugs/large-unaligned-write-delays-stream.md) | 2027-01-10 | fixed |
| [A gateway restarted the reads of a rate-limited past state](bugs/limited-past-state-restarts.md) | 2027-01-09 | fixed |
| [A lost block of an unfolded write blocked folds and collection](bugs/lost-reference-blocks-folds.md) | 2027-01-09 | fixed |
| [A move blocked a busy disk until its thread's whole backlog was folded](bugs/move-blocked-writes-for-a-fold.md) | 2027-01-10 | fixed |
| [On slow log devices, the balancer's moves stalled a reader](bugs/moves-between-saturated-devices.md) | 2027-01-10 | fixed |
| [An open past state was unpinned after an hour](bugs/open-past-state-is-unpinned.md) | 2027-01-09 | fixed |
| [An operation spread one disk's wrong timestamp to all of its disks](bugs/operation-spreads-wrong-timestamp.md) | 2027-01-10 | fixed |
| [History could not expire once other files had taken the reserves](bugs/other-files-block-expiry.md) | 2027-01-09 | fixed |
| [A node that was cut off aborted while it checked an owner](bugs/owner-check-reads-failed-probe.md) | 2027-01-09 | fixed |
| [A node that alone lacked etcd kept its disks](bugs/owner-without-etcd-keeps-disks.md) | 2027-01-09 | fixed |
| [Unaligned trims stopped folds and expiry on a full cluster](bugs/partial-trims-block-folds.md) | 2027-01-09 | fixed |
| [Progress reports hid a server whose reads hung](bugs/progress-reports-hide-hung-reads.md) | 2027-01-09 | fixed |
| [`purge --damaged` destroyed an intact disk that reused a name](bugs/purge-damaged-reused-name.md) | 2027-01-09 | fixed |
| [On saturated devices, a quiet disk's writes waited for seconds](bugs/quiet-disk-waits-on-saturated-devices.md) | 2027-01-10 | fixed |
| [`replay --from-time` accepted a time within the lead of a floor](bugs/range-start-ignores-floor-leads.md) | 2027-01-10 | fixed |
| [Three ways around a disk's rate limits](bugs/rate-limits-bypassed.md) | 2027-01-09 | fixed |
| [Small reads after a change of owner took gigabytes](bugs/reads-after-move-exhaust-memory.md) | 2027-01-09 | fixed |
| [Refused writes starved reads through a gateway](bugs/reads-behind-refused-writes.md) | 2027-01-09 | fixed |
| [Recovered entries did not count against the bound on unfolded data](bugs/recovered-entries-outside-bound.md) | 2027-01-09 | fixed |
| [A takeover revoked the attachment that `disk attach --force` had just returned](bugs/recovered-join-revokes-forced-attachment.md) | 2027-01-10 | fixed |
| [A second restore to the same state counted the whole disk toward the history quota](bugs/repeated-restore-counts-whole-disk.md) | 2027-01-10 | fixed |
| [A replay failed with `not_found` during a partition](bugs/replay-fails-during-partition.md) | 2027-01-09 | fixed |
| [A restore of several disks to one time broke the order of writes](bugs/restore-of-several-disks-broke-write-order.md) | 2027-01-10 | fixed |
| [Restores and checkpoints took the reserve that expiry needs](bugs/restores-take-expiry-reserve.md) | 2027-01-09 | fixed |
| [Restores could take the reserve of folds before the last writes were folded](bugs/restores-take-fold-reserve.md) | 2027-01-09 | fixed |
| [A disk that returned to its former thread was unavailable until that thread had folded](bugs/returning-disk-awaited-the-fold.md) | 2027-01-10 | fixed |
| [A node that returned from a partition fenced healthy owners](bugs/returning-node-fences-owners.md) | 2027-01-09 | fixed |
| [A revoked attachment kept reading](bugs/revoked-attachment-keeps-reading.md) | 2027-01-10 | fixed |
| [`accept-loss` could not clone a disk whose unfolded write needed a lost block](bugs/sealed-disk-awaited-a-lost-block.md) | 2027-01-10 | fixed |
| [Large transfers on a slow link were evicted for ever](bugs/slow-link-eviction.md) | 2027-01-09 | fixed |
| [A stale request to a disk's owner was applied later](bugs/stale-owner-request.md) | 2027-01-09 | fixed |
| [Readers of past states on several servers exceeded their common limit](bugs/stale-rate-limit-share.md) | 2027-01-09 | fixed |
| [A fold that hung without an error left the health `ok`](bugs/stalled-fold-is-not-reported.md) | 2027-01-09 | fixed |
| [The writes of stalled disks stopped the large writes of other disks](bugs/stalled-writes-hold-payload-pool.md) | 2027-01-10 | fixed |
| [Most readers did not resume after a gateway's restart without etcd](bugs/thread-without-stream-awaits-etcd.md) | 2027-01-10 | fixed |
| [One disk's unfoldable write stopped the folds of its whole stream](bugs/unfoldable-write-stops-its-stream.md) | 2027-01-09 | fixed |
| [One disk's unreadable large write stopped its whole stream](bugs/unreadable-large-write-stopped-its-stream.md) | 2027-01-10 | fixed |
| [A withdrawn pin returned](bugs/withdrawn-pin-returns.md) | 2027-01-09 | fixed |
| [A withdrawn write delayed the next write of its disk](bugs/withdrawn-writes-are-charged.md) | 2027-01-09 | fixed |
| [Writes stopped on a small, nearly full cluster](bugs/writes-stop-on-a-nearly-full-cluster.md) | 2027-01-10 | fixed |
