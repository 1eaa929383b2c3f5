# The health stayed `degraded` after a check had found every object

Date: 2027-01-10. Commit: 4ead6564. Status: fixed.

**Found** by a model, in one of 220 seeds of `varve_simulate --stripes`: "objects of 4096 partitions may be lost, and await a check of references", and no cycle began.

**Cause.** A cycle saves its summary, and then records its check in the ledger. If etcd or the controller failed in between, the suspicion stayed. The schedule compared it with the summary, and so took it for checked.
It lasted until the next cycle, which without automatic collection never came.

**Fix.** A suspicion that the last cycle has checked, but that the ledger still has, starts another cycle.

**Test.** `SuspicionEndsAlthoughItsCheckWasNotRecorded`.

**Cost.** One more cycle after such a failure.
