# Refused writes starved reads through a gateway

Date: 2027-01-09. Commit: 6a45133. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** On a full cluster, a read had no reply for the 40 s in which its client kept writing.

**Cause.** After a refused write the owner ignores the rest of the connection, and the gateway reconnects. It resent the writes first, so the next refusal discarded the read again.

**Fix.** After a refusal the gateway sends no write until the queries that were then pending are complete. Sending them first is not enough: the refusal overtakes their replies.

**Test.** `ReadsCompleteWhileEveryWriteIsRefused`. The real read takes 10 ms.

**Cost.** After a refusal, writes and trims of that connection wait for its earlier reads, however long those take. Each refusal still costs a reconnection.
