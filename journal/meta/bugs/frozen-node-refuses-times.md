# One frozen node has the times of its freeze refused for all disks

Date: 2027-01-09. Commit: 3d8b288. Status: fixed.

**Found by** a model testing [the correction of a stopped monotonic clock](monotonic-clock-misdates-writes.md), which introduced it.

**How it shows.** A node's monotonic clock stops for 40 s, as in a paused VM, while another node serves a disk. Once it resumes, the times of those 40 s are refused for that disk. Sequence numbers work.

**Cause.** The node records a period that spans the freeze, with the whole error. A period names no node, and is recorded even if the node issued no timestamp.

**Fix.** Owners report to the clock, once a second per disk, the disks to which they give timestamps. The period lists those since the previous sample, and concerns no other disk.
The times stay refused for a disk that the frozen node wrote in the seconds around its freeze, since a write after it may be misdated.

**Rejected.** Recording the period only if the node has issued any timestamp: a node with one busy disk would still affect all others.

**Tests.** `FrozenNodeCausesNoRefusalForDisksOfOtherNodes`, `TimeIsRefusedForADiskThatANodeWroteAfterItsClockHadStopped`.

**Cost.** One lock per written disk and second; not measured. `ClockErrorPeriod` has a new optional field, which older nodes ignore, so they refuse as before. If `clock/errors` exceeds 256 KiB, its longest lists are dropped, with the same effect.
