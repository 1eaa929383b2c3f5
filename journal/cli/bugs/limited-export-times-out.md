# An export of a disk with a low bandwidth limit never completed

Date: 2027-01-09. Commit: 253063e. Status: fixed.

**Found by** a model checking the fix of [restarted reads](../../disk/bugs/limited-past-state-restarts.md).

**How it showed.** An export of 4 MiB limited to 32 KiB/s had not ended after 220 s.

**Cause.** Rate limits now apply to past states. A chunk of 1 MiB waited for longer than the copy's timeout of 30 s, and each retry began the wait again. The four connections
of a large export share the limit, so by calculation that affected limits below 137 KiB/s.

**Fix.** After 30 s without progress, a copy reads the disk's current limit, and extends its timeout by the time that sixteen chunks take. Doubling the timeout at each retry was
rejected: an export of an unreadable disk would fail only after hours.

**Remaining.** An export can still time out, with an error, beside more than about a dozen other readers of past states of a disk with such a limit.

**Test.** `test_export_waits_for_a_bandwidth_limit_beyond_its_timeout`.

**Cost.** A copy of a disk with a low limit leaves a stalled node later.
