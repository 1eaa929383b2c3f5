# The disk server

Date: 2027-01-08. Commit: 7ffc5ee. Status: current.

## Restore, resize and replay bypass the log

**Problem.** The first design made an in-place restore a log entry that holds a checkpoint. Such an
entry refers to store objects from outside every root, so it needs a pin that only its fold may
remove, through any number of takeovers; and the read path needs a kind of unfolded entry that
replaces the whole map.

**Choice.** The owner folds the disk, holds its writes, and commits the new history entry with the
same etcd transaction as a fold. That transaction is atomic, durable and fenced already. The log then
holds only requests that carry their own bytes. The cost is that the disk's writes wait for two short
folds, which is irrelevant for a restore and bounded for a replay by steps of 16 Ki entries.

A replay's source is pinned, but the controller drops a pin when its holder is fenced, and the target's
owner may be another node that carries on. So the replay also marks the blocks that it refers to.

## Takeover inherits entries

| option | time to the first request |
|---|---|
| The recoverer folds the whole stream, then the disks are unowned | Grows with the backlog: 512 MiB at about 1 GB/s is already the whole 1 s budget, and a full store would make the disks unreadable |
| **Each new owner inherits its disk's entries** | Headers only; payloads are fetched by the first read or fold that needs them |

Everything is loaded before the compare-and-swap on the disk record. A failure then leaves nothing to
undo, and the comparison proves that what was loaded was current.

## Admission

Memory is freed only when a fold commits, so a plain bound on unfolded bytes would stop all writes and
release them in one burst per fold. Instead each slice that the running fold has stored makes room at
once, and a fold takes at most a quarter of the bound. Waiting writes are ordered by start-time fair
queueing on bytes; first-in, first-out would give a disk that sends 1 MiB requests 256 times the
bandwidth of one that sends 4 KiB. A partial block counts as a whole one, since that is what the fold
allocates for it. That still stalled writers whenever a fold paused, so they are now [paced](pacing-writes.md).

## Two traps found while writing it

- **A head from the owner is not a root.** The owner's head can lag a commit whose reply is still on
  its way. A clone that read the new epoch and then that old head would refer to expired objects that
  no cycle had marked. Clones read the head from etcd, with a writing transaction.
- **ENOSPC breaks "last applied number".** If request n is refused, n + 1 applied and both replies
  lost, the resent n looks applied. No numbered write may follow a refused one on a connection.

## Rules and their tests

Each test in `tests/disk/safety_rules_test.cc` passes with the rule and fails without it.

| rule | test | result without the rule |
|---|---|---|
| A table's head counts only under the record's epoch | `TableHeadCountsOnlyUnderTheCurrentEpoch` | A disk that moved away and back loses the writes in between |
| A resent request is skipped | `ResentRequestIsAppliedOnce` | It takes a second sequence number |
| A newer writer fences older attachments | `NewerWriterFencesOlderAttachments` | The old connection overwrites newer data |
| A restore fences all attachments | `RestoreFencesAttachmentsAcrossFailover` | The running guest overwrites the restored state |
| A read needs the lease | `IsolatedOwnerServesNoStaleRead` | Stale read |
| An owner stops serving before it releases | `OwnerStopsServingBeforeItReleases` | Stale read while the commit's reply is lost |
| A fold requires the collection epoch | `FoldThatLosesTheRaceWithCollectionPutsItsBlocksAgain` | The disk's head has been swept |
| A clone requires the collection epoch | `CloneThatLosesTheRaceWithCollectionStartsOver` | The clone's head has been swept |
| A replay marks its blocks | `ReplayWhosePinIsDroppedRefersToNoCollectedBlock` | The target refers to swept blocks |
| A creation compares the last removal | `DelayedCreationDoesNotRecreateAPurgedDisk` | A delayed copy of the transaction recreates a purged disk |
| A takeover skips a fenced stream whose entries are folded | `TakeoverDoesNotNeedAStreamWhoseEntriesAreFolded` | The takeover waits for log copies that nothing needs |

The last rule came from a failure of `test_two_nodes_return_with_old_disks`. Its logs showed a takeover that kept reading
a stream whose holders were rolled back or destroyed, one second after the health had been `ok`. The inference is that the
entries were folded and the record not yet updated, which the owner does only once a second.
