# Intermittent read errors deleted intact copies

Date: 2027-01-09. Commit: 156f94b. Status: fixed.

**Found** by a model testing the core. For 10 s all devices failed 85% of their reads during a scrub. The stores deleted every copy of some objects. The same model suspected that a file without permission counts as lost.

**Cause.** Six failed reads proved a loss if a check of the device passed before and after, and that check passed if any of 27 reads did.

**Fix.** A check needs ten successful reads of one file in a row, and the failure must recur twice between three checks. With independent errors of any rate, fewer than one intact copy in 100,000 is then taken for lost, by calculation,
and that is reported and repaired. `EACCES` and `EPERM` are never a loss. A log node's start now also keeps the other batches of a file with an unreadable sector.
A second model showed that this held only for errors per request: with 3% of all blocks failing, a read of 1 MiB nearly always fails while the check passes, and half of an image's stripes were lost.
A failed range is now read by halves, and only the failure of one block is confirmed.
Keeping an unreadable copy until its replacement is durable would need a third state in the index, and was not built.

**Test.** `IntermittentErrorsOfAnyRateDeleteNothing`, `IntermittentErrorsOfAnyRateLoseNoBatch`, `LongRangeIsLostOnlyIfOneOfItsBlocksIs`, `FileWithoutPermissionIsNoLoss`, `UnreadableSectorCostsOnlyItsBatchAtAStart`.

**Cost.** A bad sector is read about ten times instead of six, and up to eight more in a long record, and the check thirty times. On a device that keeps failing some reads at random, real damage is confirmed later.
