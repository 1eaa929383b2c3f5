# `disk info` reported `not_found` for an intact disk

Date: 2027-01-09. Commit: f9420b8. Status: fixed.

**Found** by a model's recorded check of the core, and then repeated by cutting an owner off for 4 s beside folds and collection cycles. 6a6ba3d has the same code, but did not show it in three runs.

**Cause.** The command read the hash of the disk's head, waited for the owner, and then measured that head, which nothing pinned. A fold had replaced it, and a cycle had swept it.

**Fix.** If an object is missing, it describes the disk again and measures the new head, as [the history queries do](history-read-loses-its-state.md). If the head is unchanged, the error stands.

**Test.** `MeasuresTheCurrentHeadIfTheDescribedOneIsCollected`.

**Cost.** One more description after a missing object.
