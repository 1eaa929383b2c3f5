# A takeover revoked the attachment that `disk attach --force` had just returned

Date: 2027-01-10. Commit: d25a2ee6. Status: fixed.

**Found by** the independent check of fencing. Nothing was lost, but a VM on the new attachment would have failed.

**Steps.** The client of attachment A reconnects while the forced attachment B is being committed, so its session S is newer than B. It writes twice. The owner fails before the next fold.

**Cause.** Only a session's first entry names the attachment that it has joined. Later entries take it from the fence, which that entry has raised. A new owner applies the record's fence, B, before the recovered entries,
so the first entry raised nothing. The second then passed for a write of an attachment S, which is newer than B. The fold starts from the head's fence, so no head was wrong, and the owner after the next one accepted B again.

**Fix.** The table remembers the last join apart from the fence. Naming the attachment in every entry would have added a log record to each write of a named attachment.

**Test.** `RecoveredJoinTest`. The check's script, which had 2 of 6 disks refused in its first attempt, is the test on real processes.
