# A restart during an unverified start refuses times although all clocks are right

Date: 2027-01-09. Commit: 3d8b288. Status: fixed.

**Found by** a model testing [the unverified start](wrong-clock-blocks-start.md), which introduced it.

**How it shows.** Three of six nodes return from an outage and serve, one of them restarts, and the others start. Times from a disk's last write before the outage until a minute or more after the restart stay refused. Sequence numbers work.

**Cause.** With half of the nodes missing, the error has no bound. Only the process that opened a period can verify it, so the period of the stopped one is closed with its bounds.

**Fix.** An open period names up to three sampled peers as witnesses, with its offset from the monotonic clock of each. A process that verifies its own time deletes the periods that were within 1 s of it by that offset.
If the period's process and all its witnesses stop before the verification, it stays: nothing then relates its readings to the right time.

**Rejected.** An offset from the host's wall clock, which can step between two processes. Deleting the period unverified could give wrong restores.

**Tests.** `RestartDuringAnUnverifiedStartOnRightClocksCausesNoRefusal`, `WitnessKeepsThePeriodOfAStoppedNodeWhoseTimeWasWrong`.

**Cost.** New optional fields in `ClockSampleResponse` and `ClockErrorPeriod`, and one etcd read at each start. Older nodes are no witnesses.
