# Peers without a credential could occupy all connections

Date: 2027-01-10. Commit: b2a8427. Status: fixed.

**Found by** a model that read the code (KI-76).

**Cause.** A connection counted against the limit of 16,384 from its accept, and a new one was closed at the limit. The handshake's timeout of 10 s freed a slot only until the peer reconnected.

**Fix.** With TLS, `rpc::HandshakeTable` lists the unfinished handshakes of an event loop. At the limit, a new connection or channel evicts the oldest one of the host that has most.
A flooding host therefore evicts only its own. A client on that same host succeeds unless thousands of connections arrive during its handshake.

**Rejected.** A separate, lower limit for handshakes: 2,000 gateways that restart together would evict each other although the node has room. A fixed limit per host: a relay or a NAT can have many legitimate ones.

**Tests.** `ConnectionsWithoutACredentialLockOutNoClient`, `ConnectionsWithoutACredentialLockOutNoPeer` and `EvictsTheOldestHandshakeOfTheHostWithMost`.

**Left.** Such peers can still make a node spend CPU time on TLS handshakes, and a plaintext cluster has no credentials to tell peers apart.
