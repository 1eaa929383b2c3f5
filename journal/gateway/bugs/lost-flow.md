# One lost TCP flow stalled a gateway or a relay

Date: 2027-01-09. Commit: 6a45133. Status: fixed.

**Found by** models testing the clients and the runtime.

**How it showed.** With the packets of one connection to a healthy owner dropped, its disks stalled for 940 s at health `ok`. A relay's clients hung in the same way. After a
partition of 55 s, a disk that had been idle waited 49 s for TCP's next retransmission.

**Cause.** Liveness was per node. Pings used one connection and moved to a new one when it failed, while the disks stayed on the old.

**Fix.** `ConnectionPool` watches each multiplexed connection. After 500 ms without input it pings on that connection. If that stays silent too, it opens a second
connection to the same server thread, and closes the first if the second works and the first is silent for 700 ms more. A gateway then resumes, and a relay, after a [further wait](partition-closes-relayed-clients.md), closes its
clients. On a slow link the ping waits behind data, so a server that has received input for 50 ms without sending sends a credit of zero, and any input counts as a response.

Rejected: `TCP_USER_TIMEOUT` or a plain timeout, which also close the connections of a paused owner that nobody can replace.

**Remaining.** A connection to a server that cannot multiplex is not watched. An older server sends no credit of zero, so a link that needs seconds for one window can look lost.

**Tests.** `GatewayReplacesTheSilentConnectionOfAnIdleDisk`, `RelayClosesTheClientsOfASilentConnection`. `RelayKeepsTheConnectionToAPausedOwnerThatNobodyReplaces` and
`AppliesEachWriteOnceWhileLinksFailAtRandom` guard the fix. The real case now pauses for 2.2 s.

**Cost.** One ping per second on an idle connection, and one clock read per receive; not measured. Older peers ignore the new frame.
