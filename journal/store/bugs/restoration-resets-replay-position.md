# A restored shard made the next start replay every pack

Date: 2027-01-10. Commit: d25a2ee6. Status: fixed.

**Found by** `RemovedDirectoryCostsOnlyItsShardsAndItsReturnAddsItsObjects`, which failed for 6 of 20 other seeds.

**Symptom.** After a start had restored a lost shard of the index, the next start read the footers of all packs and wrote their entries again. Nothing was lost.

**Cause.** If the last restored pack filled a memtable, that flush ended the restoration and reset `restoration_end_`. `end_restoration` waited for it, and then flushed again with the position zero, which the manifest recorded.

**Fix.** It returns if the restoration has ended meanwhile.

**Test.** `IndexRestorationTest.NextStartDoesNotReplayThePacks`.
