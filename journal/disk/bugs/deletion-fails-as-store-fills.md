# Deleting a disk failed while the store became full

Date: 2027-01-09. Commit: d4478bc. Status: fixed.

**Found** by a model reviewing the fixes for full clusters.

**Symptom.** Right after other files had filled all devices, `disk delete --force` of a disk with unfolded writes failed after 30 s with `cannot fold`.

**Cause.** A deletion skips the fold if the store is full, but checked that only once, before the nodes had published their state.

**Fix.** It checks again after a failed fold.

**Tests.** `DeletionSucceedsIfTheStoreBecomesFullDuringItsFold`.

**Cost.** None. Such a deletion still waits for the fold's timeout of 30 s.
