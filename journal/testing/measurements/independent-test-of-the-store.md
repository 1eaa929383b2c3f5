# An independent test of the redundancy ledger and durable offsets

Date: 2027-01-10. Commit: 706aca0. Status: recorded.

A model that wrote none of the code read [the ledger](../../store/decisions/redundancy-ledger.md) and [durable offsets](../../store/decisions/durable-offsets.md), and tried them on real processes on one loaded machine.
It found [one open bug](../../store/bugs/removal-beside-unfolded-large-writes.md), which de1f7e8 has too.

## Random faults

Five to seven nodes had a cache of 1 MiB, a retention of 1 s and a `lost_after` of 6 s. One client wrote 4 KiB to 1 MiB through a gateway, 30% of it duplicates, and collection ran continuously in about 60% of the rounds.
Each round injected a fault and waited for the first health `ok`. It then destroyed two other nodes, and compared the disk of 12 MiB and all images.

The faults were rollbacks of one or two nodes by 50 ms to minutes: of the store, the whole directory or one of two devices, and during imports, refills, the repair of a lost node, drains and restart loops.
Other rounds returned to a newer directory, drained and removed a node, or stopped three and tried to remove each. Three runs began with a rolling upgrade from de1f7e8, with rollbacks of nodes of both releases.

| run | result |
|---|---|
| 8 runs, 5 of them with stripes | 128 rounds. No read was wrong or failed, no write failed, and the health always returned to `ok`, within 24 s. |
| 2 of those runs | They ended early, because the script did not expect the documented refusal of a `superseded` directory. |
| 18 rounds with three stopped nodes | 21 removals succeeded without `--force` and lost nothing, and 33 were refused. |
| a control that empties three stores | The comparison failed with `EIO`, so no cache hides a loss. |
| two short rollbacks after a fold, and the removal of the third holder | It is refused. de1f7e8 removed the node, and lost all 8 MiB. |
| the same before the fold | Both releases remove it and lose data. This is the open bug. |
| 18 scripts of earlier bugs in removal, rollbacks and health | 16 pass, and two stop at intended refusals: a changed first directory, and a third empty store. The latter passes with `confirm_empty` and `--hosts-are-off`. |

**Not explained.** One `cluster scrub` with stripes, at the health `ok`, failed with "the scrub is incomplete: no responsive store node has fragment_key" on at least three nodes. It listed no missing object, and all data had just been read.
A collection cycle was probably still dropping stripes. A repetition of that run with six scrubs beside collection did not show it.

**Not tried:** full devices, failure domains, left-out devices, outages of etcd, and a power loss that drops unsynced writes.

## Changed tests

These were judged by reading their changes since de1f7e8. None was run.

| test | verdict |
|---|---|
| `store_rollback_test` | Stricter. No periodic publication can reveal a rollback, and an intact restart must cause no probe. The deleted tests were of the deleted journal. |
| `store_status_test` | Stricter. Each old scenario has a successor, the partition fixture checks the status against the real copies, and three expected failures pass. |
| `ExcludedDeviceTest` | Stricter. It now requires the outage and the holders of last copies, where it waited for a repair that now rightly does not end. |
| `ThreeNodesWithExcludedDevicesAreNeededUntilOneHasItAgain`, deleted | Weaker against needless refusals only. No test of that file requires that exactly three are needed, or that one returned device frees all. Neither random test of the ledger leaves out a device. |
| `DuplicateSurvivesRollbacksDuringAStalledHandoff` | Stricter on data, since it counts the real fragments after each rollback. It no longer requires that no group is degraded: the ledger keeps the health `degraded` while the successors are full. |
| `gc_rollback_test` | As strict. A node that has lost a mark now skips one sweep, and the test requires that the next cycle frees everything. |
| `RestartedNodeSweepsAtOnceAndItsCompactionKeepsNoStripe` | As strict. Only the assertion of the deferred sweep is gone. |
| `DeadStripeIsDroppedWhileNodesAreDownInTurn` | Weaker. The assertions are the same, but it chooses the most favourable order of outages. An absent leader remains an expected failure, KI-55. |
| `CommandOutlastsAFoldWhoseFirstPutsTimeOut`, KI-41 | It still shows the stated bug, at a latency of 12 s instead of 6 s. No test requires that the command succeeds at 6 s. |
| `FoldCompletesAlthoughItsPutsTakeOverFiveSeconds` | Weaker. Its limit rose from 5 to 10 minutes after it failed. By its commit message, 2 of 12 seeds need that. |
| the four tests of overlapping leases | Rightly deleted with the wait. Their successors require that no read is confirmed after a recovery, also under random faults. No removed rule shows that this random check can fail. |
| `WithdrawnWritesDoNotDelayTheNextWrite` | As strict. Only the setup is longer, and each withdrawal still asserts that its write had to wait. |
| `EveryCutIsAPrefixDespiteSkewsMigrationsTakeoversAndGatewayRestarts` | As strict on cuts, but weaker on takeovers: writes need no longer complete while the node is down, and nothing asserts that a takeover happened. The wait is a stated limit. |
