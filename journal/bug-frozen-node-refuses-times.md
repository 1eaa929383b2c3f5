# One frozen node has the times of its freeze refused for all disks

**Found by** a model testing [the correction of a stopped monotonic clock](bug-monotonic-clock-misdates-writes.md), which introduced it.

**How it shows.** A node's monotonic clock stops for 40 s, as in a paused VM, while another node serves a disk. Once it resumes, the times of those 40 s are refused for that disk. Sequence numbers work.

**Cause.** The node records a period that spans the freeze, with the whole error. A period names no node, and is recorded even if the node issued no timestamp.

**Fix.** None was attempted. The node could record the period only if it has issued a timestamp since its previous sample, which the clock does not track.

**Test.** Expected to fail: `FrozenNodeCausesNoRefusalForDisksOfOtherNodes`.

**Cost.** None.
