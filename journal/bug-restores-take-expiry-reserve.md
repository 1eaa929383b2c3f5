# Restores and checkpoints took the reserve that expiry needs

**Found** by a model testing history.

**Symptom.** On a full cluster, about 40 restores, or the periodic checkpoints of 48 detached disks, left no space for a head. Nothing expired, and `cluster gc` freed nothing and did not say why.

**Cause.** All metadata shared one reserve, and even a deleted disk was dropped only after a new head had been stored.

**Fix.** The store node divides the metadata reserve into thirds: one for any metadata, one for the compaction of stripes, and one for folds and expiry. These use it only after a refusal, and then write no merge
and no checkpoint that expiry does not need. A deleted disk is dropped without a write, by its longest retention and its holds; if it cannot be folded, its owner is fenced as for a purge.
A cycle on a full cluster warns of what did not expire. A check in the sender would race, and older nodes would refuse a new object class, so the priority selects the third.

**Tests.** `AttachedDiskExpiresAfterRestoresHaveTakenTheirReserve` and its detached twin, `DeletedDiskExpiresWithoutAnySpace`, `DeletedDiskThatCannotBeFoldedExpires`, `DeletionAndExpiryBringWritesBack`.

**Cost.** Restores on a full cluster have 1% of a node beyond the reserve of folds, instead of 3%. Older store nodes keep one reserve until they are upgraded.

**Open.** Merges do not get the last third: one that is too large for it would refill it with garbage before every expiry. So blocks that were trimmed from an older layer stay while restores hold the first third
(`TrimmedBlocksOfAnOlderLayerAreFreedAfterRestoresHaveTakenTheirReserve`, expected to fail).
