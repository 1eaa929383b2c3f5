# After a backward correction of the clocks, a restore by time lacked writes

**Found by** a model testing [the refusal of ambiguous times](bug-clock-error-has-no-bound.md). 0.2.0 has it too.

**How it showed.** The cluster ran an hour ahead, the hosts were corrected, and all nodes restarted. A restore to a later time lacked the writes since the restart, and the last one before the correction.

**Cause.** The disk's last timestamp preceded the recorded period, and the next hour's writes were clamped to it. So no entry lay in the period. A correction while all nodes were stopped recorded no period at all.

**Fix.** The times that a backward correction repeats are in doubt too: such a time is refused if the disk has a later timestamp within the error, up to the end of the period, or [an earlier one](bug-repeated-time-has-later-writes.md).
The controller stores cluster time in `clock/uptime`, and a node whose verified time starts over 1 s behind that value records a period.

**Still open.** That value is up to 10 s old, and older if etcd or the cluster was unavailable. A correction while all nodes are stopped goes unnoticed if it exceeds their downtime by less than that age, and a restore is then off by up to that age.
Assuming the largest age would refuse times after every quick restart. Left to try: an owner that records a period before it clamps a timestamp by over 1 s, which puts etcd on the path of that write.

**Tests.** `TimesThatABackwardCorrectionRepeatsAreRefused`; expected to fail: `SmallCorrectionDuringAShortOutageIsNoticed`.

**Cost.** After a correction by an hour, times in the next hour are refused for each disk with a later write in that hour, even one that was never misdated: timestamps do not tell the two passes apart. `UptimeRecord` has a new optional field.
