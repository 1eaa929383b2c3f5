# Progress reports hid a server whose reads hung

Date: 2027-01-09. Commit: 7f268cd. Status: fixed.

**Found by** a model reading the change that [reports progress](limited-past-state-restarts.md), and confirmed in the simulator.

**How it showed.** A gateway stayed with a node that completed no read of a rate-limited past state, for as long as further requests queued for the limit.

**Cause.** The node reported progress for each waiting request, whatever had become of the earlier ones.

**Fix.** It reports only while no query is running. A running query shows progress by its reply.

**Test.** `RateLimitedPastStateLeavesANodeWhoseReadsHang` in `tests/nbd`.

**Cost.** A read that itself takes over 2 s is restarted, as it is without a limit.
