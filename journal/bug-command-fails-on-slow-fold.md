# A command fails if its fold takes over 30 s (open)

**Found** by a model reading the owner's operations, and shown in the simulator by delaying a fold's commit for 40 s. A clone failed with "timed out waiting for recent writes to be folded". Nothing is lost or applied, and the fold continues.

**Cause.** The owner's wait, the caller's retries and the request itself have fixed timeouts.

**No fix was attempted.** Waiting without a timeout would hang commands on a fold that hangs, which reports no error. The owner would have to report a fold's progress first.

**Test.** `CommandOutlastsAFoldOfFortySeconds` in `tests/disk`, expected to fail.
