# A gateway restarted slow requests for ever

Date: 2027-01-09. Commit: 6a45133. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** A read of a past state that needed 7 s on its link had no reply in 90 s. A rate-limited write through a relay took 40 to 112 s instead of 8.

**Cause.** Only whole replies counted as progress, and a stall led to a check of the owner. Any node opens a past state, and any node relays, so each check replaced a working
connection. The rate limiter also kept the charge of each cancelled request.

**Fix.** Data and credit on the attachment's channel are progress. Where a check restarts the requests, it waits for a stall of 2 s, or for 100 ms without a response to pings.
Both timeouts grow fourfold with each restart of the same request. The limiter refunds a cancelled request if it is the latest charge; refunding an earlier one would let
later requests start together.

Rejected: keeping both connections and taking the first reply, which doubles the traffic on the link that is already too slow.

**Remaining.** A request that shows no progress for 2 s is still restarted a few times. The wait of a past state for its rate limit [counts as progress](../../disk/bugs/limited-past-state-restarts.md).

**Tests.** `SlowReadOfAPastStateKeepsItsConnection`, `ReadOfAPastStateCompletesHoweverLongTheNodeTakes`, `ReadOfAPastStateCompletesOverALinkWithLongQueues`,
`RateLimitedWriteCompletesThroughARelay`, `ResentRequestIsChargedOnceAndKeepsItsWait`. The real cases take 6.8 s and 8 s.

**Cost.** A past state or a relayed disk leaves a node that responds only to pings after 2 s instead of 250 ms.
