# A forced recovery

Date: 2027-01-10. Commit: 975d426. Status: current.

## Problem

With three nodes missing, `cluster recover` refused for good. Three hosts that each run a node and an etcd member cause exactly that, and a large cluster then lost every disk, although most of its data was intact.
The newest remaining journal nearly always lacks nothing, but nobody can prove it.

## What a stale journal does

| lost change | effect | answer |
|---|---|---|
| a fold, whose batches were dropped | The disk returns to an earlier write. A VM would continue with a cache that no longer matches. | Every disk counts as after an accepted loss, which fences its attachments. |
| a takeover | Attachments have ids of epochs that the record has not reached, so a fence at the next epoch would miss them. | The next acquisition skips 65,536 epochs. |
| a revocation | A grant or token works again. | Both are refused until `--confirm`. |
| a longer retention, a snapshot, a clone | Expiry and collection would remove what it kept. | Both wait until `--confirm`. |
| a log's start | Two processes would write frames with one start count. | A start count also exceeds that of the files. |
| a whole recovery, which only the missing nodes saw | Two histories would share a recovery count. | The count skips 16. |

## Options

Renaming the keys of grants at the import would need no check, but `client list` and `client revoke` could then not reach them, which is the purpose of the pause. So one key suspends them.
Only an import creates it, so a reader whose revision shows no recovery skips the read, and a cluster that was never recovered pays nothing.

Sealing every disk, as `accept-loss` does, would keep sequence numbers unique. It would also rename every disk of the cluster for a loss that has probably not happened. A backup compares the timestamp of its base instead.

The first test expected every stale disk to open at an earlier write. But a log that continues after the dropped batches has a gap, and its disks wait for `accept-loss`, which works unchanged. Only a lost tail is silent.

A later review asked again for unique sequence numbers. The lost changes can include the acquisition of any disk, and the missing nodes can have had every copy of its log, so no evidence selects fewer than all disks.
Sealing all would make each a deleted disk, take it out of its group, and start its clone's history anew under the same name, where `web@5` then denotes another state for every disk instead of only after a lost tail.
Skipping sequence numbers would break their gaplessness. Neither was built then. [Sealing was built later](../bugs/forced-recovery-reuses-sequences.md), with answers to most of these objections.

## What remains

- Missing nodes that return together with the former etcd can continue as a second cluster. The command says to power them off.
- The tests lose folds, takeovers and starts. None loses a change of the partition table or a sweep.
