# Beside a lost node, a takeover or read waits for paused nodes (open)

**Found by** a model reading the documented limits, and shown by a model recording clients' requests.

**Symptom.** One node is wiped and two are paused. A takeover waits for one of the two, although three nodes run. The health is not `ok`, and names the nodes.

**Why it must wait.** An acknowledged batch or object may have been on exactly those three, so its only copies are on the paused nodes. Ending the log would lose it. For a read, the only other answer is `EIO`, which a guest takes for lost data although it is intact.

**Test.** `RecoveryDoesNotWaitForPausedMembersBesideALostOne`, expected to fail.
