# Restarts kept a cycle on its old marks for minutes

Date: 2027-01-10. Commit: 03c1da84. Status: fixed.

**Found** in the logs of `bench/scheduled_fault_run local --nodes 5 --seed 2`. Marking and sweeping took 1 s, but three cycles lasted 135, 115 and 69 s. The stored bytes reached 75% of the capacity before the run had added any image.

**Cause.** The collection of stripes ended only when every node had finished under one controller. A restarted collector began again, a new controller asked every node again, and a collector retried for 12 s while a member was down.
With a fault every 8 s, that step of one cycle lasted from the 119th to the 250th second, and freed nothing after the 150th. Its marks showed none of the newer garbage.
The earlier rule for an early end needs nearly full nodes, and a majority that has finished.

**Fix.** After a restart or a change of the table, the step has a timeout. It is twice the bound for an undisturbed cycle, which follows the number of references, and at least 15 s. It counts from the end of the sweep, which is in etcd, so a new controller does not restart it.
The nodes keep their marks until the next epoch begins, so the collectors continue while history is expired. Finished cursors are saved before the other nodes take over a failed one's groups.

**A second cause.** After a drain was cancelled, the collectors copied every stripe that they had selected for narrowing, although the change of the group had voided their drop lists. In one run the stored bytes rose from 2.9 to 4.6 GB in 36 s, of 6.3.
After the end of an epoch they likewise copied all blocks of their victims, since a block without a known mark counts as live. The compactor now checks the list before each victim, and the list and the epoch before each put.

**Wrong guess.** Collection was thought to start too late. It starts at once in this run. A replay of the schedule in the simulator, at a quarter of the size, did not fill the cluster (71% at most, a longest stall of 1.4 s):
its cycles take 0.5 s, so few meet a fault. The defect needs cycles that take about as long as the interval between faults.

**Not built.** Pacing writes by the free space. The budget of one server thread would be about 170 KB/s on these nodes, so a write of 1 MiB would still wait 6 s, and a cluster that stays full for a minute returns `ENOSPC`.

**Tests.** `RestartsOfACollectorDoNotDelayTheNextCycle`, `CancelledDrainEndsTheCopyingOfItsStripes` and `NewEpochEndsTheCopyingOfStripes`. [The runs](../../testing/measurements/stall-limit.md) have the results.

**Cost.** Under faults, `cluster gc` returns with a warning more often. At full scale the timeout is 38 h, so it changes nothing there.
