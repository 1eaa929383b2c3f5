# Two operations on the same disks aborted each other

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing concurrent restores.

**Symptom.** Two lists in opposite orders both failed, and each named the other.

**Cause.** An operation failed at any undecided hold, to avoid a deadlock.

**Fix.** Operations are ordered by their start and id. The earlier one waits for the later one's decision, and only the later one fails.

**Tests.** `OneOfTwoCrossingOperationsCommits`.

**Cost.** The earlier operation keeps its other disks held while it waits.
