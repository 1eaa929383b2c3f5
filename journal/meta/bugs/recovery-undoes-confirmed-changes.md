# A recovery undid a confirmed drain, and lost a disk after a damaged last frame

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** the models that wrote the journal, as known limits, and shown by a model testing recoveries and upgrades.

**How it showed.** `node drain` succeeded with two nodes running, and was gone after their loss. With two holders destroyed and the last frame of the third lost, `cluster recover` lost a created disk and reported `may_lose_changes=false`.

**Cause.** Node records are exempt from the wait for the journal. A missing last frame looked like a torn one, which was never acknowledged.

**Fix.** A drain waits for the journal before and after its commit. A removal must free an address for a replacement while too few nodes run, so it takes effect, and then fails unless it is journaled. At first a node that applied its own removal exited during that wait, so it now finishes its running changes first.
A holder syncs its position to a third file before it acknowledges, and counts as missing if its frames end earlier. Writing that file later would have left a window in which a busy cluster always has an acknowledgement.

**Tests.** `RecoveryUndoesNoConfirmedDrainOrRemoval`, `NodeConfirmsItsOwnRemoval`, `NodeThatHasLostItsLastFramesCountsAsMissing` and `BitFlipYieldsAnEarlierStateAndIsReported`.

**Cost.** Each frame takes two syncs instead of one, which every change of etcd waits for; not measured. No read or write of a client does. The two syncs [now run concurrently](../decisions/one-sync-per-frame.md).
