# A running fold expired history after the retention had been raised

Date: 2027-01-09. Commit: f9234da. Status: fixed.

**Found** by a model testing the core.

**Symptom.** `disk set --retention 30d` returned while a fold waited for the store. A second later `oldest_sequence` rose, and a restore of an earlier state was `out_of_range`.

**Cause.** A fold read the retention before it stored its heads, and its commit did not look again. `disk set` waits for a fold only if the disk has unfolded entries.

**Fix.** A change of the retention and the commit of heads exclude each other by `head_commit_mutex`. Under it, the commit checks each head that expires history against the disk's record.
If the record now retains more, that head is prepared again without expiry. This happens at most once per head, so frequent changes cannot starve the folds, as failing the fold would allow.
Making `disk set` wait for the whole fold was rejected: it would fail during a stall of the store, and the history would expire.

The other paths were read, and have no such gap. The expiry and merges of an unowned disk and the drop of a deleted one compare the record's revision. An owner's merge is installed by a fold,
a restore, resize or replay commits like a fold, and collection reads no disk's retention.

**Test.** `RetentionChangeTest.RunningFoldExpiresNothingAfterARaise`, `RunningFoldExpiresNothingAfterARaiseAndAShortening` and `FrequentRaisesStarveNoFold`.

**Cost.** A fold that expires a disk's history copies that disk's list of entries, and a change during it adds one round of puts. Not measured. The retention changes of one stream at first committed one at a time, which [stalled writes](concurrent-retention-changes-stall-writes.md).
