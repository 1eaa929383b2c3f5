# A resize during a start on wrong clocks got the times of other disks refused

Date: 2027-01-09. Commit: a5818f3. Status: fixed.

**Found by** a model testing [the detection of small corrections](backward-correction-repeats-times.md), which caused it.

**How it showed.** Three of five nodes started, two of them an hour ahead, and one disk was resized. After the other two had started, the next hour's times were refused for another disk, which was written only on the verified time.

**Cause.** The resize stored its wrong time in `change_time_ns`. The late nodes verified their time first, and took that value for a backward correction, which concerns all disks. Only a closed period explains a timestamp, and those of the first three nodes were still open.

**Fix.** If an open period of an unverified start can contain the timestamp, the node waits for it to close, for at most 10 s, before it applies the same rule. After the timeout it records the correction.

**Rejected.** Letting an open period explain the timestamp: if that period turns out right, it is deleted, and a real correction goes unrecorded. Not storing an unverified `change_time_ns` loses the same evidence.

**Test.** `ResizeOnTwoWrongClocksCausesNoRefusalForOtherDisks`. `OpenClockPeriodTest` checks the 10 s, and fails without that timeout.

**Cost.** A node that finds such a timestamp starts up to about 1 s later, or 10 s if the period's process has stopped; computed, not measured.
