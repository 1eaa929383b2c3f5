# `operation cancel` reports an abort for any unknown id

Date: 2027-01-10. Commit: 5c2630e. Status: fixed.

**Found by** a model that read the operation runner.

**How it shows.** For a mistyped id, or that of a committed operation whose record has expired, `operation cancel` and every later `operation show` printed "aborted, and nothing was restored".

**Cause.** The request of an unknown id may still be in flight, so a cancellation must leave an aborted record. The commands printed that like any other.

**Fix.** A record without a request has the state `not_started`, and its text names the two other possibilities. The cluster cannot tell the three apart.

**Test.** `test_cancellation_of_an_unknown_id_reports_no_abort`.
