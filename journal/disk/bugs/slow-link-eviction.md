# Large transfers on a slow link were evicted for ever

Date: 2027-01-09. Commit: 6a45133. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** Twelve writes of 32 MiB through a gateway at 400 Mbit/s: none completed in 90 s, with 228 evictions.

**Cause.** While others waited for the buffer pool, every transfer older than 3 s was closed. Eight shared the link, each needed 5.4 s, and each was resent from its first byte.

**Fix.** The pool follows each transfer's position. One that moved less than 64 KiB in 3 s is stalled. If all overdue transfers are stalled, all are closed, as before. Otherwise
the stalled ones in the half that has moved least are closed, or else one per 3 s: a stalled one, or the one that has moved least. So the furthest advancing transfer completes.

Rejected: closing only transfers without any progress, which lets a byte per second hold the pool.

**Remaining.** A reply on a connection that is not multiplexed has no position, because the kernel gets it in one send. It is closed after 3 s as before, if others wait.

**Test.** `TransfersThatWaitForThePoolAllComplete`. The real case takes 9.1 s, with one eviction.

**Cost.** Clients that keep 21 KiB/s each lose their space at one per 3 s instead of at once, so they can delay others' requests above 256 KiB for longer.
