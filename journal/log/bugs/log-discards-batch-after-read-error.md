# A log node discarded a batch after a transient read error

Date: 2027-01-09. Commit: 8ab7efa. Status: fixed.

**Found** by a model testing the core. A disk with unfolded writes moved while the log devices of its three holders failed reads for a second. All three reported a loss and reused the files, so acknowledged writes were gone.

**Cause.** One failed read counted as damage, in a running node and in the scan at a start. The store had a rule against that, and the log did not.

**Fix.** Both use the store's rule, now in `src/runtime/read_failure.h`: a failure is conclusive only if it repeats between [successful checks](../../store/bugs/intermittent-read-errors-delete-copies.md) of the same device. Otherwise the request or the start fails, and the batch stays.
Keeping every unreadable batch was rejected, since the only copy of an unacknowledged one would then block its recovery for good.

**Test.** `LogReadErrorTest`.

**Cost.** None on the request path. A node whose only log file has an unreadable first block does not start until its log directory is emptied.
