# A disk's first write waited for the rate limit of another disk

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model checking recorded requests, and another one testing QEMU.

**Symptom.** A VM had 16 pending reads on a disk with `--max-bandwidth 1M`. Its first write to another disk, on a new connection or after a gateway restart, took 15 to 31 s.

**Cause.** That write waits for a refresh of the other disk's floor. The refresh was a request behind the reads, and an owner parses no request while one waits for its rate limit.

**Fix.** The refresh is a control frame of the channel, where the owner and any relay offer that in the handshake. A second channel was rejected, since resuming the session on it closes the first.

**Tests.** `FirstWriteDoesNotWaitForTheRateLimitOfAnotherDisk`, directly and through a relay.

**Cost.** One frame type and one handshake reply. A gateway, relay or owner of an earlier release keeps the former request.
