# An unverified start on two wrong clocks refuses times at which all clocks were right

**Found by** a model testing [the unverified start](bug-wrong-clock-blocks-start.md).

**How it shows.** Three of five nodes start, two of them a day behind. Times in the day before the outage stay refused, even for a disk that was not written meanwhile; for clocks in 1970, all earlier times.
If they are a day ahead, times in the next day are refused for a disk that was written meanwhile. Sequence numbers work.

**Cause.** A disk's timestamps never decrease. Behind, a write takes its predecessor's timestamp, and looks like one from before the outage. Ahead, all writes of the next day take one timestamp, so their true times are lost.

**Fix.** None. For clocks that are behind, a period could record its last wrong reading, and a time could be accepted if its entry lies outside every period's readings and is later than its predecessor.
Trusting all entries before the outage's start is wrong, since clamped ones are among them. Removing the unverified start would end these refusals, but stop all disks for one wrong clock.

**Test.** Expected to fail: `StartOnTwoClocksThatAreBehindLeavesEarlierTimesExact`.

**Cost.** None.
