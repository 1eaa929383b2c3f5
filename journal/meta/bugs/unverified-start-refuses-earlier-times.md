# An unverified start on two wrong clocks refuses times at which all clocks were right

Date: 2027-01-09. Commit: c01507c. Status: limit.

**Found by** a model testing [the unverified start](wrong-clock-blocks-start.md).

**How it shows.** Three of five nodes start, two of them a day behind. Times in the day before the outage stay refused, even for a disk that was not written meanwhile; for clocks in 1970, all earlier times.
If they are a day ahead, times in the next day are refused for a disk that was written meanwhile. Sequence numbers work.

**Cause.** A disk's timestamps never decrease. Behind, a write takes its predecessor's timestamp, and looks like one from before the outage. Ahead, all writes of the next day take one timestamp, so their true times are lost.

**Fix.** At the verification, each period [lists the disks](frozen-node-refuses-times.md) that its process wrote, with each one's preceding timestamp. Other disks are exact, and so are times before that timestamp.
For a listed disk, the times from its last write before the outage stay refused, as does the next day if the clocks were ahead: its timestamps do not order those writes. The period of a process that stops before the verification has no list.

**Rejected.** Trusting all entries before the outage's start is wrong, since clamped ones are among them. Removing the unverified start would stop all disks for one wrong clock.

**Left to try.** The list could hold each disk's preceding sequence, which would cap the result for a time before the period's true start. That makes a restore disagree with the timestamps that `disk log` prints, so it was not done.

**Tests.** `StartOnTwoClocksThatAreBehindLeavesEarlierTimesExact`; expected to fail: `DiskThatIsWrittenOnTwoWrongClocksKeepsTheTimesBeforeTheOutage`.

**Cost.** That of the list.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `DiskThatIsWrittenOnTwoWrongClocksRefusesTheTimesSinceItsPreviousWrite` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
