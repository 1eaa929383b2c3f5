# The clock error has no bound

**Found by** a model reading the documented limits. **Open.**

**How it shows.** If most hosts' clocks are corrected by a step, cluster time follows at 0.5 ms a second. A restore by time is off by the difference meanwhile.

**Why no fix exists.** Nodes have no trusted clock. A correction of most hosts looks exactly like a wrong step of most hosts, and following that would misdate
writes which are now dated rightly (`OnlySlewsAfterAllClocksJump`). Refusing restores by time during the difference would disable them in that second case, where they are exact.
`VarveClockOffset` alerts at 1 s, and a restart of all nodes adopts the hosts' time. Sequence numbers are always exact.

**Test.** `FollowsCorrectedClocksWithinAMinute` in `tests/meta`, expected to fail.
