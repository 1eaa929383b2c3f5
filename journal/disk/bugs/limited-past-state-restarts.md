# A gateway restarted the reads of a rate-limited past state

Date: 2027-01-09. Commit: e6c6422. Status: fixed.

**Found by** a model reviewing the change that applies rate limits to past states.

**How it showed.** Through a gateway, a read of 8 MiB from a past state limited to 1 MiB/s never completed. With [growing timeouts](../../gateway/bugs/restarted-requests.md) it took 26 s,
but `qemu-img convert` of 6 MiB at 100 KiB/s had still not ended after 230 s.

**Cause.** The gateway took the wait for the limit for a stall, and opened the state on another node, where the wait began again. Each node that it had left kept a share
of the limit for a while, which lengthened the next wait.

**Fix.** While a request of a read-only export waits for its limit, the node sends a credit of zero on the channel twice a second, which the gateway counts as progress.
The two cases now take 8 s and 62 s, as the limits prescribe. Never leaving a node that responds to pings was rejected, since such a node may be cut off from the store.

**Test.** `RateLimitedReadOfAPastStateIsNotRestarted` in `tests/nbd`.

**Cost.** Two frames a second for each waiting channel. Older gateways accept them.
