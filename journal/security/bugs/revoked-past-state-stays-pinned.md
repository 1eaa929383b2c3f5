# A revocation left an open past state pinned

Date: 2027-01-09. Commit: bec31f6. Status: fixed.

**Found by** a model testing the clients.

**Symptom.** A grant was revoked while its gateway had a past state open. The trimmed disk still stored 99 MiB long after its retention.

**Cause.** The node closed the connection and kept the pin for a resumption, which the gateway was no longer allowed to make.

**Fix.** A node detaches a read-only attachment when it closes it for a revocation. A gateway that has no connection at that moment still leaves its pin.

**Test.** `RevocationDetachesAPastStateButNoWriter`.

**Cost.** None.
