# A review of usage, the history quota and the changed tests

Date: 2027-01-10. Commit: a421e7b. Status: recorded.

A model that wrote none of this code used the new API as a tenant, compared each changed test with its version in b2a8427, and read the diffs of the data path.
It built nothing, so its verdicts on tests come from reading, and it did not run the repairs below. They [have been made since](repeated-runs-and-changed-tests.md#coverage-that-is-restored).

## As a tenant

Five nodes with TLS on one busy VM, with libnbd and Python's HTTP client. Each scenario ran once.

| defect | reproduction | proposed fix |
|---|---|---|
| **A member token exceeds the history quota without bound.** | With `--max-history 8M --max-size 64M --max-disks 3`, the state `refused` and a share of 0, repeat: create a disk, restore it in place to sequence 0, write its size, delete it. Six rounds took 6 s, and raised the history from 40 to 232 MiB. | `record_restore` gives each new disk an allowance. Give none to a disk that was created after the verdict began. |
| **An error names another project's disk** (seen with ea8c53b). | Fill the cluster, kill a disk's owner and two other nodes, and restart those two. Another project's creation or restore fails with `the last writes of 'victim/zzsecret' need its remaining space`. | Log the name in `fold_reserve.cc`, and omit it from the error. By reading, `cannot fold: ...` can likewise carry the error of another disk of the stream. |
| Usage omits the reads of a successor that releases the disk before the next sample. | Read 150 times, get the usage, kill the owner, read 50 times, disconnect, and wait 13 s. `read_requests` is 150. | `add_recorded_reads` takes the record's count for the count at the takeover. Record the latter. |
| A disk without an owner has the `history_quota_state` `ok` while its project's is `refused` and it exceeds its share. | Lower the quota below the history of a detached disk. | Apply the verdict to its head. |

An upload that starts below its share is not stopped in time either: one of 24 MiB passed in the state `refused`, which the documented delay explains. At a share of 0, uploads and the writes of new disks were refused.

These checks found nothing:

- 132 pairs of requests with another project's names and ids, through diffs, labels, clones and the new methods of groups, had the same answers as with unknown names. Tokens got 403 for `/v1/cluster`, and 404 for another project's usage.
- A larger clone of a published image read zeros beyond the image's end, where its source had held data before a restore shrank it. Ten concurrent clones stayed within `--max-size`.
- 40 concurrent label changes on five nodes left exactly the 32 that had succeeded. Diffs between snapshots and a past group snapshot were right, and a deleted one stayed for its retention.
- Without a fault, all four counters equalled the client's. Writes stayed exact through two takeovers, a restore and a deletion. Ten past states had the right contents.
- 40 connections that polled the usage of 600 disks raised another project's median API latency from 95 to 180 ms, and its median write from 1.1 to 1.2 ms. Polling the list of disks cost the same.

## Tests that lost coverage

| test | what it lost | repair |
|---|---|---|
| `FullNodeThatStaysDoesNotBlockNarrowing` | A device that fills before the store has its reserve file. The system failed that for 11 of 24 seeds, and the change removed the state instead of the failure. | Keep the new case. Add one without the wait of 2 s and with no free byte; fix it, or list it as a known issue. |
| `OnlyADisturbedCycleOnNearlyFullNodesEndsWithoutItsSlowestCollectors` | Its assertions are the same and now hit their target. But connections fail in 10 ms, so no case has a silent partition, in which the collector is not cut off. | Add a case with the default `connect_timeout` and no reset. Assert the data, the warning and a bound on the cycle's duration. |
| `AdmitsEachClassUpToItsReserve` | The default reserve of 3%. | Remove the override, and raise the capacity from 8 to 32 MiB, which gives the same reserve in bytes. Scale the bound of 100 objects too. |
| `FrozenNodeCausesNoRefusalForDisksOfOtherNodes` | The wait is justified, since the creator counts as a writer. But it also separates the other node's last write from the pause. | Wait before the first `write_twice`, not after it. |
| `KeepsObjectsOfDevicesThatWereUsedWithoutEachOther` | Its predecessor had one store. Now repair restores whatever that store has lost, before the check. | Put each object only into the victim's store, as `create_pack` does, keep the victim from its peers, and read all objects there. |
| `ResumedOperationAppliesNoStepAgain` | It is as strict about the second application. But the first response can now be a success, and is discarded. | If it is, require the repetition to return the same body. |
| `HasNoFalseNegativesAndFewFalsePositives` | It covers 14 bits per key, and large runs now have 10. | Run it for both, each with its bound. |

## Tests that are as strict

- `FourRestartsPerCycleAtMostDoubleItAndStoredBytesStayLevel` applies the same limits to twice as many cycles. Its slowest recorded cycle is at the limit, so other random draws can fail it.
- The test of KI-47 uses real restores in place of direct puts, and also checks the contents and the refusal. `HistoryExpiresBesideAWriteThatCannotBeFolded` keeps the former state.
- `SlowFoldTest` loses only the owner's commits, which are the ones that it counts. Its expected failures, and those of `SlowStoreTest` and `AttachmentLifetimeTest`, pass with the same scenarios.
- The paused keeper's test is new since b2a8427. Its added wait precedes the connection under test, and changes no assertion.
- The other device tests follow the new behaviour, and assert more. The tests of the log's location moved to `DeviceRegistryTest`, and those of a skipped disk's copy to `EntryCopyTest`, at version 2.
- `test_reads_after_a_move_fetch_a_large_write_once` keeps its case, and adds one whose write still takes the log.
- `AllocationWalkTest` follows the larger threshold for holes. The remaining changes follow interfaces, or add cases.

## The waits that the scheduled run allows

The run had no stall limit in b2a8427, so it lost nothing. But it exempts more than losses of quorum and the documented waits. These are percentages of the schedules of seeds 1 to 20:

| the wait is allowed because | 5 nodes | 7 | 13 | documented |
|---|---|---|---|---|
| three nodes are out | 11.6 | 12.6 | 13.1 | yes |
| etcd has no quorum | 2.2 | 1.7 | 1.0 | yes |
| three nodes have crashed, and one is still down | 7.9 | 8.6 | 7.6 | yes |
| one of three affected nodes awaits repair | 1.8 | 2.6 | 2.6 | yes |
| at most two have crashed, and with the paused or cut-off ones they are three | 3.7 | 3.3 | 4.3 | no |
| three have restarted, all are back, and any node is paused or cut off | 1.3 | 1.3 | 1.6 | only if it is one of those |
| the third node has only its NBD, control or server port blocked | 1.0 | 1.2 | 1.1 | no |
| all | 29.4 | 31.3 | 31.4 | |

A wait is allowed for every disk, although few segments of 13 nodes have all three nodes as members. The longest lasts 55 s.
Of the new network faults, 37 to 44% have at most 5 s outside these waits, and so have 6 to 8 of the 20 kills at the bound. A stall that lasts as long as such a fault passes.

**Repair.** Remove the undocumented cases from `may_disks_wait`. Draw each network fault and the burst outside the allowed waits, and assert that in `test_fault_run_verdicts.py`.

## The data path

Reading found no way to lose data or to return wrong bytes in the appends without coroutines, the confirmation of reads, known hashes, unaligned stored writes, stored entries, recompression, merged commits, paged marks or the sweep.
The read path and the index's recovery were read in part, and vhost-user and the backup not at all. Shards had not landed.
With d5ea138, unaligned writes of up to 3 MiB read back right through two takeovers, also in ten past states.
