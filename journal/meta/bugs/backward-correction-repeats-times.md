# After a backward correction of the clocks, a restore by time lacked writes

Date: 2027-01-09. Commit: c01507c. Status: fixed.

**Found by** a model testing [the refusal of ambiguous times](clock-error-has-no-bound.md). 0.2.0 has it too.

**How it showed.** The cluster ran an hour ahead, the hosts were corrected, and all nodes restarted. A restore to a later time lacked the writes since the restart, and the last one before the correction.

**Cause.** The disk's last timestamp preceded the recorded period, and the next hour's writes were clamped to it. So no entry lay in the period. A correction while all nodes were stopped recorded no period at all.

**Fix.** The times that a backward correction repeats are in doubt too: such a time is refused if the disk has a later timestamp within the error, up to the end of the period, or [an earlier one](repeated-time-has-later-writes.md).
The controller stores cluster time in `clock/uptime`, and a node whose verified time starts over 1 s behind that value records a period.

**A small correction.** That value is up to 10 s old, and older after an etcd outage, so a correction that exceeded the downtime by less went unnoticed. A starting node now also compares the time of its start with
the latest timestamp in its log files, folded or not. Restores, resizes and replays bypass the log, so they first write their time to `clock/uptime`. A timestamp that a closed period explains records nothing, since clamping repeats it.

**Rejected.** Assuming the largest age refuses times after every quick restart. An owner that compares at a takeover sees nothing of an idle disk until the repeated seconds have passed. Persisting the time more often fails without etcd.

**Limits.** A correction is visible only as a timestamp that is later than a start. One that is shorter than the downtime of the nodes that hold the last writes leaves no evidence: those writes keep the time that the hosts showed.

**Tests.** `TimesThatABackwardCorrectionRepeatsAreRefused`, `SmallCorrectionDuringAShortOutageIsNoticed`, `SmallCorrectionIsNoticedAfter*` and `ShortOutageOnRightClocksCausesNoRefusal`.

**Cost.** After a correction by an hour, times in the next hour are refused for each disk with a later write in that hour, even one that was never misdated: timestamps do not tell the two passes apart. `UptimeRecord` has two new optional fields.
A restore, a resize or a step of a replay takes one more etcd read, and at most four a second take a write; not measured.
