# A collection cycle failed the commands that awaited a slow fold

**Found by** a model testing [folds over a slow link](bug-fold-fails-on-slow-link.md).

**Symptom.** The fold failed with "unpublished objects were collected" and started again. The three commands that awaited it failed after 80 s. No published data was affected.

**Cause.** A cycle retains the objects of a fold's finished puts, but not those of a put in progress, and waits only 5 s for that retention. After its first deadline, a command ends with the first fold that fails.

**Fix.** A fold that misses objects after a cycle has asked its stream to mark is repeated once before it counts as failed. Marking, sweeping and the publication's renewal are unchanged.

Rejected: repeating only the puts in progress, which passed in the simulator and still failed over the real link. Making the cycle wait for the retention would let one slow node stall collection.

**Test.** `CommandOutlastsAPutOfBlocksThatSpansACollectionCycle` and `CommandOutlastsAPutOfMetadataThatSpansACollectionCycle`.

**Cost.** The swept blocks are sent again. By reading, the commands still fail if a second whole cycle falls into the repetition.
