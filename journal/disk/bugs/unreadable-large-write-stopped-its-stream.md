# One disk's unreadable large write stopped its whole stream

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the write path.

**Symptom.** Three of eight nodes went down before the fold of a disk's large writes. Every fold of the stream failed without naming a disk, and the other disks' writes stopped at the bound on unfolded data.

**Cause.** The fold publishes the stripes of all disks together, and returned that error as its own. So did the marking of references with three copies. No disk was skipped.

**Fix.** After a failed publication, the fold reads that slice's blocks disk by disk, which tells an unreadable write from a failed put, and skips the disks concerned.
Storing a skipped disk's entries used to mark their blocks, which fails for the same reason. From cluster version 4 on, the cycle marks the stored entries after each fenced or deleted stream instead. A live stream marks its own from memory.

**Not covered.** Collection still fails while such a write is neither readable nor lost, and the status names its disk. Continuing would sweep the remaining fragments, and a store node cannot keep a stripe without a locator.
Before version 4, the stream still stops if a cycle has begun since the write. So does it if the log cannot supply a recovered payload.

**Tests.** `UnreadableStripeStopsNoOtherDiskAndOutlastsCollection`, `UnavailableReferenceStopsNoOtherFoldOfASuccessor`, `TheirBlocksOutlastTheCycleDuringWhichTheyAreStored`.

**Cost.** A failed publication reads up to four slices. A cycle reads the catalog once more for each fenced or deleted stream.

**After merging** with slower searches for unfolded blocks, the test failed: the disk was skipped only in the third failed fold, after 37 s. A failure's duration now counts until the present read, so the second fold skips it.
