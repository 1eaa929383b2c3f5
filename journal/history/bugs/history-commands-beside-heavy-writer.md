# The recovery commands failed beside a heavy writer

Date: 2027-01-09. Commit: 83a367a. Status: fixed.

**Found** by a model testing history. With a backlog that took over 2 s to fold, timeline, diff, log, restore and `disk set --retention` all failed after 30 s.

**Cause.** A repeatable request to an owner timed out after 2 s, to notice a failed owner. Each resend waited for the fold of the batch that was then the last, so none ended in time.

**Fix.** The request stays open, and the caller checks every 2 s who owns the disk. Only another owner gets it again. Polling the published head for a fixed sequence would have left out the requests that fold for other reasons.
A diff or timeline of folded states no longer folds.

**Test.** `BusyOwnerTest.RequestsThatNeedAFoldSucceedBesideAContinuousWriter`.

**Cost.** None on the request path.
