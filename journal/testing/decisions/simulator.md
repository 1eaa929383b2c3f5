# The simulator, the history checker and what they found

Date: 2027-01-08. Commit: ebc0748. Status: current.

## Problem

The promises depend on orders of events that real processes reach too rarely, and never twice. The same code has to run
under faults that replay from a seed, and one judge has to decide both those runs and real ones.

## Simulator

| choice | rejected | why |
|---|---|---|
| A kill destroys the process's objects. | Leaking them | Thousands of kills per test run under ASan, and every destructor is exercised in mid-operation. |
| TCP streams; loss is delay. | Dropping messages | The code never sees a gap in a stream. What it does see is a request that arrives seconds late on an old connection, and a held link gives that. |
| A file keeps the replaced versions of unsynced pages. | A second, durable copy | A snapshot or a power loss costs only pointers, and a sector can revert to any unsynced version. |
| etcd is one revisioned map on a host of its own. | Simulating its members | Its consensus is not under test. Its visible faults are: stale reads, and commits that land after their error. |
| A turn of an event loop takes 1 to 20 µs. | No time | A task that yields in a loop would stop the clock. The jitter also reorders the loops of one node. |

A seed has 0.2 to 2.3 million events and costs about 1.7 CPU seconds. The profile is flat (allocation 10%, map iteration 8%,
copies 5%), with the store's 4,096 partitions behind much of it, so it was not tuned.

## Checker

A general linearizability search is exponential, and the usual per-register shortcut needs unique values, which trims and
deduplicated contents are not. The disk's log already is the linearization, so the checker assigns entries to requests, and
then sweeps one extent map along the log. 20 million operations on 16 disks took 5.3 s. Generating a 4 KiB payload took
0.5 µs, and verifying one 1.55 µs, on a loaded machine.

Every early failure but one was a false alarm from that assignment:

- Backtracking skipped the decision just past a read's window, although it decides where the window ends (7 of 150 seeds).
- With a retention of a second, hundreds of entries expired before the log was read, and unanswered replays could
  interleave with them in too many ways. A replay among expired entries is now one unit, and the simulation withholds the
  uptime commit, a legal fault, until it has read the log. Shared disks get a long retention.
- Two unanswered writes of one range left a disk's state undetermined, and its clone was blamed. The clone's first state
  now counts as evidence about its origin.

## Bugs found

| symptom | cause | fix and test |
|---|---|---|
| **Lost blocks** with two lost machines | A replacement node had the address of a removed one. Store requests named no receiver, so it acknowledged two of three copies. | Requests carry the node id; `NodeAtAddressOfAnotherCountsAsOneCopy`. A node does not register at an address whose holder is not removed. |
| A disk unavailable for good | After such a replacement, the removed node seemed to answer probes, so clients were redirected to it in a loop. | Disk servers never call a removed node. |
| The cluster unavailable for good (2% of seeds) | Dead streams filled the log. Full log nodes refused probes, so no server could open the stream that it needs to fold them. | Full nodes are members of last resort; `GrantsLeaseToNewStreamWhenEveryLogIsFull`. |
| A server's disks unavailable for good | An acquisition from a stale read shared a transaction with the owner's update of the same record. etcd rejects a duplicate key, and the transaction was resent forever. | Batches have distinct keys; `SharesTransactionsOnlyAmongDistinctKeys`. |
| A refused write in the log | The gateway answered EPERM to a resent write that the previous owner had applied before the fence. | Such a write gets EIO; `ResumptionKeepsFencedClientFromOverwriting`. |

The failing seeds were not kept: every change to the code gives a seed another schedule (the first log deadlock vanished
with an unrelated commit), so the tests above pin the causes instead.

## How much a passing seed means

Seeds 1 to 20, each with one rule removed. Runs that exceeded 15 s of real time on the loaded machine count as failures
here, which inflates each row by up to two or three.

| rule removed | seeds that failed |
|---|---|
| `log.sync_before_acknowledging` | 19 |
| `store.mark_on_put_and_probe` | 18 |
| `store.sync_before_acknowledging` | 16 |
| `disk.restore_fences_attachments`, `disk.skip_applied_requests` | 12 |
| `disk.fold_requires_gc_epoch` | 10 |
| `disk.write_fences_older_attachments` | 9 |
| `disk.read_needs_lease` | at most 1 besides timeouts |
| `log.three_copies`, `log.wait_for_lease` | none besides timeouts |

The last two rows showed two blind spots. An isolated owner still reached etcd and learned of its fence at once, and two
nodes seldom failed at the same moment. Both faults were added, with little effect: of 60 seeds without a time limit,
1 failed without `disk.read_needs_lease`, and none without `log.three_copies` or `log.wait_for_lease`. For these rules the
evidence is the scenarios in `tests/log` and `tests/disk`, not the random seeds.

## Results

| commit | first seed | passed | failed |
|---|---|---|---|
| 4d4e75a | 30001 | 1,016 | 0 |
| ed376a4 | 40001 | 1589 | 1 (seed 41477) |

Sixty seeds of an earlier commit passed under
ASan and UBSan.

**Seed 41477.** Compaction found a damaged object, and the node lost power 65 ms later, before it had
published the loss. The restarted node reported nothing, the health became `ok`, and after two other nodes were destroyed a
read waited for good. The log suggests that compaction had already made the condemnation durable, which leaves the object
with two copies until a scrub counts them. A loss now stays on disk, as a marker file, until etcd has recorded it
(`ReportsALossAfterEachRestartUntilItIsConfirmed`).

## The first sweep of 10,000 seeds

Commit 9c491f6, from seed 100001, on rented virtual machines: three seeds failed, all with a read that waited for good after
two nodes had been destroyed at a health of `ok`.

| seed | cause | fix |
|---|---|---|
| 100690 | A stand-in found its copy damaged during the handoff, and released the partition before it had collected that loss from its store. The owner never got the object. | `store.release_follows_loss_report`; `StandInReportsDamageThatItsHandoffFinds`. The seed passes with this fix alone. |
| 103029, 108947 | The test was wrong: bits flipped in the last seconds of the fault phase were never scrubbed, and were first read after the two nodes were destroyed, which makes three losses. | The final phase scrubs if, and only if, flipped bits are unverified, as the fault phase always did between losses. |

Reading the code for these showed another hole, which no seed had hit: a restart could revive a damaged copy whose loss had
been published and not yet saved, and repair's probes then found it present (`store.save_loss_before_publishing`;
`RestartDoesNotReviveAPublishedLoss`).

After these fixes, 10,000 new seeds from 200001 passed on commit 50b4c58, in about three minutes on 160 cores.

Another 10,000 from 300001, on commit be40311, found two faults, neither of which loses data:

| seed | cause | fix |
|---|---|---|
| 309750 | A resize was applied, its reply was lost, and its repetition was refused after a larger resize, so it was reported as failed. | A resize is not repeated (`UnansweredResizeIsReportedAsUnknownAndNotRepeated`). |
| 302202 | The status took a replacement's report for that of the node whose address it had, so `node remove` refused the old node as running. | A report names its node. The seed passes with this fix alone. |

10,000 new seeds from 400001 then passed on commit c53cc83.

## False alarms on shared disks

Seeds 125394 and 127291 of commit 4890130 reported a stale read. Read-ahead was suspected first, but both reads were correct. After
a violation the checker revised only decisions about the same range, although a decision about another range constrains the later
writes of its connection. A second search now includes every decision; it runs only after the pruned one fails, because it has many
more combinations. Both seeds pass on that commit with only this change, and every accepted order is still checked in full.

Seed 720033001 with stripes, one of 5,040, was a third. Two concurrent writes to one block of a shared disk fitted its log in either order, and only their replay on another disk
showed which was right. The checker had kept the first order that fitted. It now tries others when a replayed range is contradicted, for up to 32 passes over all disks
(`ReplayDecidesTheOrderOfConcurrentWrites`). A second model confirmed the cause from the trace, and that a pass still needs one consistent order on every disk.

On commit 343d239, 5,020 fresh seeds with stripes then passed. Of those, 4,609 reached compaction, 3,516 the repair of a fragment, 1,541 `ENOSPC` and 226 narrowing.
