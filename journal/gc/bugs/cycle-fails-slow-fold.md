# A collection cycle failed the commands that awaited a slow fold

Date: 2027-01-09. Commit: 7ed613a. Status: fixed.

**Found by** a model testing [folds over a slow link](../../disk/bugs/fold-fails-on-slow-link.md).

**Symptom.** The fold failed with "unpublished objects were collected" and started again. The three commands that awaited it failed after 80 s. No published data was affected.

**Cause.** A cycle retains the objects of a fold's finished puts, but not those of a put in progress, and waits only 5 s for that retention. After its first deadline, a command ends with the first fold that fails.

**Fix.** A fold that misses objects after a cycle has asked its stream to mark is repeated once before it counts as failed. Marking, sweeping and the publication's renewal are unchanged.

Rejected: repeating only the puts in progress, which passed in the simulator and still failed over the real link. Making the cycle wait for the retention would let one slow node stall collection.

**Test.** `CommandOutlastsAPutOfBlocksThatSpansACollectionCycle` and `CommandOutlastsAPutOfMetadataThatSpansACollectionCycle`.

**Cost.** The swept blocks are sent again.

**A second cycle.** The commands still failed if a second whole cycle fell into the repetition. With 32 MiB at 12 Mbit/s and a `gc_interval` of 5 s or 7 s, a clone failed so after 134 s and 163 s, and the fold had not completed after 300 s.
The fold itself is retried without a limit, so more repetitions would only have replaced the error by a command that hangs, and hidden it from the status. A fix must make the cycle wait for the retention, or make the fold publish smaller cuts after such a failure.
The fold now [halves its cut](../../store/decisions/deadlines-on-progress.md): `CommandOutlastsTwoPutsThatEachSpanACollectionCycle` and `FoldShrinksUntilItFitsBetweenTwoCollectionCycles`.
