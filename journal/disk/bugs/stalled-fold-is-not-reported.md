# A fold that hung without an error left the health `ok`

Date: 2027-01-09. Commit: 5ca9cb1. Status: fixed.

**Found** by a model reading the status code.

**Symptom and cause.** The status reported only a fold's last error. A commit that etcd never answers has none, so the backlog grew without a reason in the status.

**Fix.** A fold that has neither ended nor stored a slice for 30 s is a wait reason, and makes the health `unavailable`.

**Test.** `FoldWithoutProgressMakesItsDisksUnavailable`.

**Cost.** A fold that waits that long for a replay on its thread is reported too.
