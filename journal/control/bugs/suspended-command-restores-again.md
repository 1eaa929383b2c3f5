# A suspended restore command restored again a day later

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing restores and history. `group restore` was stopped while it waited, and continued after its operation's record had expired. It rewound a day of writes, and exited with 0.

**Cause.** It resubmitted whenever the record was absent, and each submission had a new issue time, which passed the journal's check of ages.

**Fix.** `OperationSubmitter` issues every submission, and a cancellation, at the last cluster time at which the operation had not ended. The journal refuses those after 10 minutes, and a record lasts an hour. This needs no new field, so it also works with older nodes. A resent change whose audit record is gone now has the outcome `unknown` too.

**Test.** `ChangeOutcomeTest.RestoreIsNotSubmittedAgainAfterItsRecordHasExpired`.

**Cost.** Two more hellos per restore. A command that is suspended for 10 minutes before its restore begins fails.
