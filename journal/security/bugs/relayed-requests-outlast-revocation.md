# A revoked client's relayed requests went on being applied

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing a secured cluster.

**Symptom.** On a disk limited to 50 IOPS, trims entered the log up to 19 s after the revocation had closed their connection.

**Cause.** Only the relay watches the grant. The owner's session went on with the requests that it had buffered, although its channel was closed.

**Fix.** A session ends 100 ms after its channel. The delay lets it finish a disconnect that arrived just before.

**Test.** `OwnerDropsTheWaitingRequestsOfAClosedRelay`.

**Cost.** A relayed client that closes its socket without reading its replies loses the requests that still wait. None of them was acknowledged.
