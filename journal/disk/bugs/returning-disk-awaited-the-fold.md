# A disk that returned to its former thread was unavailable until that thread had folded

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the limits of a cluster.

**Symptom.** A quiet disk left a thread whose fold lagged, and was sent back. Its reads and writes stopped for 26 to 45 s.

**Cause.** A handed-over disk stayed in the stream's map of disks while the backlog referred to it, and the stream refused to acquire an id that was in that map.

**Fix.** The handover's commit moves the disk to a separate set. No cut names a closed disk, and the stream's table takes a new head only for the very object for which the fold prepared it.
Without that comparison, a fold that began before the move would publish the former head under the new epoch.

**Tests.** `DiskReturnsBeforeTheFoldOfItsFormerEntries`, `RandomMovesNeitherStallNorLoseAWrite`.

**Cost.** None known.
