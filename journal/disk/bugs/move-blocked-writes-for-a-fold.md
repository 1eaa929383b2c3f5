# A move blocked a busy disk until its thread's whole backlog was folded

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the limits of a cluster.

**Symptom.** The controller's balancing stalled disks with large writes for 10 to 26 s, without a fault.

**Cause.** A disk with an unfolded reference cannot be handed over. Its release blocked its writes and waited for a fold, which takes the entries of all disks in order.

**Fix.** During a release, the disk's writes go through the log and are never blocked. Once its references are folded, it is handed over.
A disk without unfolded entries is handed over too if the running fold includes it, and a release checks its condition before it waits.
The randomized test also showed that `disk move` reported a failure if its release succeeded after 30 s. It now tries the destination after each release.

**Tests.** `DiskWritesWhileItsReferencesAreFolded`, `MoveSucceedsAfterAFoldThatOutlastsItsTimeout`, `RandomMovesNeitherStallNorLoseAWrite`.

**Cost.** Until the move, the disk's large writes are written to the log as well, and the next owner folds them.

**Rerun** on d56fa9b3, once each. The finder's load stalled no disk for over 0.7 s, but only one disk resumed, so it hardly tested a move. A disk that moved away and back beside a lagging fold stalled for 115 ms.
