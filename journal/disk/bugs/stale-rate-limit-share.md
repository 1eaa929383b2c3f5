# Readers of past states on several servers exceeded their common limit

Date: 2027-01-09. Commit: e933ad0. Status: fixed.

**Found by** a model reading the limiter of past states, and confirmed in the simulator.

**How it showed.** A client opened a state on three nodes in turn, and sent one large read to each. They ran at the whole limit, at a half and at a third of it, so 44 MiB passed a limit of 1 MiB/s in 24 s.

**Cause.** A request was charged once, with the number of shares that its server had last seen. Servers also learn of a new share only at their next refresh, up to a second later.

**Fix.** The limiter runs on a clock that is slowed by the current number of shares, so a change applies to waiting requests too. A new share starts one refresh interval late.

**Test.** `WaitingRequestOfAPastStateFollowsChangesOfItsShare` in `tests/disk`.

**Cost.** On a limited disk, the first request on a further server thread waits up to a second longer. Each share may burst for 100 ms of the whole limit, instead of its part of that.
