# A short partition disconnected a relay's clients

Date: 2027-01-09. Commit: 89397b1. Status: fixed.

**Found by** a model reviewing the fix of [lost flows](lost-flow.md), which caused it.

**Symptom.** After a partition of about 4 s between a relay and the owner, the relay closed its clients' connections.

**Cause.** A new connection worked more than 700 ms before TCP's next retransmission on the old one, so the flow counted as lost.

**Fix.** Once a new connection works, a relay also waits for as long as the silence has lasted, at most 120 s. That bounds the next retransmission in both directions.

Rejected: reading the timeout from `TCP_INFO`, which shows only this end's.

**Tests.** `RelayedClientResumesAfterAPartition`. `RelayClosesTheClientsOfASilentConnection` imitated a lost flow by a healed partition, and so required this bug. It now loses the flow itself, with the same limit of 4 s.

**Cost.** A relay closes the clients of a lost flow after up to 3.7 s instead of 2.2 s, by calculation. Gateways are unchanged.
