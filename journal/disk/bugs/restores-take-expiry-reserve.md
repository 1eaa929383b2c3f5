# Restores and checkpoints took the reserve that expiry needs

Date: 2027-01-09. Commit: 58d97ac. Status: fixed.

**Found** by a model testing history.

**Symptom.** On a full cluster, about 40 restores, or the periodic checkpoints of 48 detached disks, left no space for a head. Nothing expired, and `cluster gc` freed nothing and did not say why.

**Cause.** All metadata shared one reserve, and even a deleted disk was dropped only after a new head had been stored.

**Fix.** The store node divides the metadata reserve into thirds: one for any metadata, one for the compaction of stripes, and one for folds and expiry. These use it only after a refusal, and then write no merge
and no checkpoint that expiry does not need. A deleted disk is dropped without a write, by its longest retention and its holds; if it cannot be folded, its owner is fenced as for a purge.
A cycle on a full cluster warns of what did not expire. A check in the sender would race, and older nodes would refuse a new object class, so the priority selects the third.

**Tests.** `AttachedDiskExpiresAfterRestoresHaveTakenTheirReserve` and its detached twin, `DeletedDiskExpiresWithoutAnySpace`, `DeletedDiskThatCannotBeFoldedExpires`, `DeletionAndExpiryBringWritesBack`.

**Cost.** Restores on a full cluster have 1% of a node beyond the reserve of folds, instead of 3%. Older store nodes keep one reserve until they are upgraded.

**Merges.** Only a merge drops the blocks that were trimmed from an older layer, and restores left it no space. It must not get the last third, which one that is too large would refill with garbage before every expiry.
So half of the first third is now for the merges of disks without history, after a refusal (`TrimmedBlocksOfAnOlderLayerAreFreedAfterRestoresHaveTakenTheirReserve`, attached and detached).
That leaves restores 0.5% of a node. A merge writes 32 bytes per remaining block, and one that exceeds 0.5% of the nodes, or 170 MiB on each, still waits for other space.
