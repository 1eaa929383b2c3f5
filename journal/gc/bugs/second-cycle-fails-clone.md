# A clone failed if a collection cycle began just after its slow fold

Date: 2027-01-09. Commit: bac0c78. Status: fixed.

**Found by** a model testing [folds over a slow link](../../disk/bugs/fold-fails-on-slow-link.md).

**Symptom.** At 12 Mbit/s and a `gc_interval` of 5 s or 12 s, a clone failed after about a minute with "a collection cycle or a purge intervened". Nothing was created, and the source was folded.

**Cause.** The fold used up the time for retries, and a cycle during the fold made the first commit fail. Only one more attempt followed. The scheduler waits for the same slow fold, so its next cycle began just then, and failed that attempt too.

**Fix.** After that conflict the creation gets the whole timeout again. Its source is resolved by then, so these attempts need no fold and copy the same state.

**Test.** `CloneIsRetriedIfAnotherCollectionCycleBeginsJustAfterItsFold`. On real processes the race is rare: one of 11 runs failed so before the fix, and none of 8 after it. Two of those 8 failed in [the fold itself](cycle-fails-slow-fold.md).

**Cost.** A creation whose commits keep conflicting fails after 60 s instead of 30 s.
