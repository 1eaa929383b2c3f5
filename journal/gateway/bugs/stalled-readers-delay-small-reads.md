# Stalled readers delayed another client's small reads

Date: 2027-01-09. Commit: c6ca464. Status: fixed.

**Found by** a model testing the gateway.

**Symptom.** Beside two clients that left 32 MiB replies unread, two of four concurrent 128 KiB reads took 3 s.

**Cause.** A read that did not fit the connection's private space waited for the shared pool alone.

**Fix.** It takes whichever space is free first.

**Test.** `UnreadRepliesDelayNoSmallReadsBeyondThePrivateSpace`.

**Cost.** One more task for such a read; not measured.
