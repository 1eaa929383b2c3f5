# `cluster audit --settle` denied a change whose record had been trimmed

Date: 2027-01-09. Commit: 0b5242d. Status: fixed.

**Found** by a model reading the code while it tested the operator's tools; not shown on real processes. After an hour and 10,000 newer changes, the command said that the change was not applied.

**Cause.** A missing record was taken for a change that had never been claimed.

**Fix.** For a request older than the youngest record that can be trimmed, the answer is that the outcome is unknown but final.

**Test.** `SettlingAChangeWhoseRecordMayBeTrimmedDoesNotDenyIt`.

**Cost.** A change that was never claimed gets that answer too, if it is settled after an hour.

**A request issued in the future** was still denied, as a model found by reading that fix: its record can be trimmed 10 minutes sooner.
The unknown outcome now begins at 50 minutes (`DoesNotDenyATrimmedChangeThatWasIssuedInTheFuture`).
