# Concurrent retention changes stalled the writes of their disks

Date: 2027-01-09. Commit: d6988be. Status: fixed.

**Found** by a model testing the [fix for a running fold](running-fold-ignores-raised-retention.md), which caused it.

**Symptom.** `disk set --retention` ran at once for 200 written disks of one server thread. The longest write took 3 s, and up to 43 s if etcd was paused for 200 ms at a time.

**Cause.** Each change blocked its disk's writes and then queued for `head_commit_mutex`, which it held across its own etcd commit. The commits could not be grouped, and folds queued behind them.

**Fix.** Retention changes share the lock, and the commits of heads and handovers take it exclusively. The disk's `operation_mutex` already orders the changes of one disk.
The lock order is unchanged, and the lock is granted in order of arrival, so changes cannot starve a fold.
Taking the lock before blocking writes was rejected: the change then awaits a fold, which needs the lock.

**Test.** `RetentionChangeTest.ConcurrentChangesBlockWritesOnlyBriefly`, in simulated time. Its limit for a write is 500 ms, and one takes 2,851 ms without the fix.
With real processes, 200 disks and those pauses, the longest write took 1.6 and 1.2 s, against 12.2 and 21.6 s before, at load averages of 37 to 136.

**Cost.** None is known. A disk's writes still wait for its last fold and for its change's commit. No format or protocol changed.
