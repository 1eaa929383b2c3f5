# An independent test of the forced recovery, and a review of the changed tests

Date: 2027-01-10. Commit: 4a67883f. Status: recorded.

A model that wrote none of the code read nine fixes since a05eeecb, and tested them on unchanged release builds, as separate processes on four processors. The runs used 4a67883f or an earlier build that includes 5c0eb862. Every find showed on 4a67883f. No run lost an acknowledged write within the promises, or returned wrong bytes.

## Finds

All follow from sealing every disk after a [forced recovery](../../../docs/etcd-recovery.md#more-nodes-are-missing). The runs destroyed etcd and the journals of three nodes. Each control left out the recovery, except the fourth, which deleted the disk after it.

| find | cause | runs | proposed fix |
|---|---|---|---|
| A project with 50 MiB of live data, no history and `--max-history 32M` gets `ENOSPC` 8 s after the confirmation. | A sealed disk counts as deleted, so all its data is history until it expires. | 3 of 3; the control passes | Count only a sealed disk's history. |
| With one snapshot, that project still gets `ENOSPC` after the sealed disk has expired. | The clone begins like a restore, so the moved snapshot counts whole, for as long as it exists. | 2 of 2; the control passes | Continue the sealed disk's totals of stored and zeroed bytes. |
| Step 5 cannot repeat a longer retention, so the earlier history expires after the confirmation. | `disk set` is refused before `accept-loss`, then changes only the clone, and finds no `NAME:ID`. | 3 of 3; the control passes | The confirmation gives each sealed disk its clone's longer retention. |
| A disk that was deleted before the recovery is undeleted after the confirmation. Its client then hangs, while the health is `ok` without a warning. Another `accept-loss` ends that. | The disk keeps `may_lack_writes`. | 3 of 3; the control passes | The undeletion seals and clones it. |
| A clone's retention falls from 30 days to the project's `--max-retention` of 1 h, which shortens no existing disk's. | The creation fits the settings to the quota. | 2 of 2; the control passes | Fit only the rate limits. |
| After a failed `accept-loss`, `--confirm` passes although a sealed disk has no clone. The health is `ok` without a warning. | The check ignores pending clones. | 2 of 2; no control | Refuse while a clone is pending. |

The model wrote these fixes as patches, but neither compiled nor tested them. Another model then reviewed and applied them, with an entry for each in [the bugs of the metadata](../../meta/README.md).

## What held

Each scenario ran once, unless its row says otherwise.

| subject | scenario |
|---|---|
| sealing | A writer behind a gateway, a grant, a group, snapshots, an image and a backup: exports, diffs, group restores, restores from the bucket, and the kill of a clone's owner. |
| a real loss | Three nodes and etcd were destroyed after a write that only those nodes had. After three nodes were added, that write's sequence number was refused. |
| an interrupted `accept-loss` | Over 120 disks, on a cluster that was also a standby; all nodes were killed during the command. One run with each suffix. |
| manifests and the standby | c9a4ca6 wrote the bucket. An upgrade, both releases of `backup run` in turn, etcd outages of 2 to 10 s, a lossless recovery, and 14 kills of the follower with seven foreign writes. The promoted disks were exact. |
| the metadata journal | Three kills of all processes during creations of disks: without damage, with a flipped bit in each journal's last frame, and with each `position` file overwritten. All 146 confirmed disks returned. |
| losses during an upgrade | Three empty stores beside a node of de1f7e8, once in each layout. The health was never `ok`. |
| stripe groups | Seven nodes in five domains, upgraded from c9a4ca6, then lost two domains of two nodes. In another run, a member filled during a drain, and two nodes were lost after it. |
| a store that cannot open | A read-only store became lost, and returned. Five outages of etcd during starts of nodes caused no such fault. |
| an expired credential | The gateway refused further connections, also to a shared disk, and its writers continued. |

## Leads that were not tried

- The weekly scrub was only read, because no setting shortens its interval. It can defer a missing copy for half an interval if no sweep ends.
- No run cut the power during the journal's two concurrent syncs.
- No run forced a recovery during a `restore-many`, forced a second one, or used tokens or Cinder afterwards.
- The gateway reads the expiry time of only the first certificate in its authority's file.

## The changed tests

The model read every change to an existing file in `tests` from a05eeecb to 261792b4: 44 files, none of them deleted. It ran none of those tests.

| test | result |
|---|---|
| `RaisesTheShareOfRepairToItsMinimumRateWithinABound`, `AFoldThatRepairWaitsForGetsTheMinimumRateOfRepair` | **Weaker.** 3fd505c4 deleted them with their mechanism. They required 23 to 71% of a contended device for repair. No test of the scheduler now bounds repair beside clients, and [the decision](../../store/decisions/repair-rate.md) still describes that minimum. |
| `YieldsToClientsThatFillTheQueueButDoesNotStarve` | **Weaker.** Compaction gets an eighth of the device instead of a sixth, at one depth of the clients' queue. |
| `AStalledReadBlocksOthersOnlyBriefly` | **Weaker.** A stall may block other classes for 250 ms, and the stalled class is no longer checked. |
| `ForcedRecoveryReusesNoSequenceNumber` | It runs 6 seeds instead of 20, but was an expected failure, and now compares contents. |
| `WritesWaitForCollection` | b6082a07 changed its workload and its first wait. `NoWriteWaitsASecondForCollection` still runs the former workload, and fails on `ENOSPC`, so nothing is lost. |
| `CommandBlocksWritesForAtMostThirtySeconds` | A restore replaces the resize, which no longer blocks writes. The limits are the same. |
| `TakesAFifthOfASaturatedThread`, `UploadWindowTest`, `TickScheduleTest`, the oversized payload | Their constants follow changed mechanisms, with the same tolerances. |
| the others | As strict or stricter. Apart from the rows above, no fault test's limit, timing, workload or seed was relaxed. |
