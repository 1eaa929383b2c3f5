# Frequent gateway restarts starve a slow request

Date: 2027-01-09. Commit: 6a45133. Status: limit.

**Found by** a [fault run](../../testing/measurements/fault-runs-with-stripes.md#a-gateway-that-stalls), and repeated by a model on a link of 1 MB/s.

**How it shows.** A request that takes longer than the interval between a gateway's restarts has no reply until they stop. Nothing is lost.

**Cause.** The replay buffer keeps whole requests and whole replies, and a node drops a partial transfer with its channel.

**Not fixed.** Splitting a write would give it several entries, so that a crash could apply half of it. Resuming a transfer needs a new option, nodes that keep partial
payloads for absent gateways, and partial replies in the replay buffer. None of that was attempted. A request that waits for a live disk's rate limit does
[keep its wait](restarted-requests.md).

**Test.** `test_request_outlasts_gateway_restarts_at_shorter_intervals`, expected to fail.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `test_request_that_gateway_restarts_interrupt_completes_once_they_stop` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
