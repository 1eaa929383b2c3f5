# A restore by time was wrong while cluster time was off

Date: 2027-01-09. Commit: 52412f0. Status: fixed.

**Found by** a model reading the documented limits.

**How it showed.** If most hosts' clocks are corrected by a step, cluster time follows at 0.5 ms a second. A restore by time was off by the difference meanwhile.

**Cause.** Nodes have no trusted clock. A correction of most hosts looks exactly like a wrong step of most hosts, and following that would misdate writes which are now dated rightly.

**Fix.** While most reference nodes differ from cluster time by over 1 s, each of them keeps a period in `clock/errors`, with bounds on the error. A time is refused, with the possible sequence numbers,
if the disk has an entry in such a period that the error could put on its other side. That covers restores, clones, replays and past states, also after the clocks agree again.
The bounds are always computed from the latest estimate of the right time, so a period is deleted if the hosts return to cluster time. The controller closes the period of a process that has stopped.

**Rejected.** Following the step: the expected-failure test asked for that, which `OnlySlewsAfterAllClocksJump` forbids, so the tests below replace it.
Refusing all times during the difference would refuse earlier history and idle disks, and would forget the misdated writes once it ends.

**Limits.** A step is noticed at the next sample, within about 5 s. Writes from before it are trusted, as the hosts then agreed with cluster time, except for [times that it repeats](backward-correction-repeats-times.md). Older nodes neither record periods nor refuse times.

**Tests.** `WrongClockTest` in `tests/sim`, and `RecordsItsErrorUntilItHasFollowedCorrectedClocks` in `tests/meta`.

**Cost.** Each time that is resolved takes one more etcd request, and the controller reads the key every 10 s; not measured. While most hosts are wrong, times are refused that would have been exact.
If a reference node restarts meanwhile, its period stays, and so do those refusals.
