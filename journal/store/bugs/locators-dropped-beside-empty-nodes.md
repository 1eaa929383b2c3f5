# Locators were dropped while the holders of their stripes were only empty for a while

Date: 2027-01-09. Commit: 323912b. Status: fixed.

**Found by** a model reviewing the store.

**Symptom.** With stripes, three of eight nodes ran on empty directories for 40 s, and then on their own again. Hundreds of blocks stayed `EIO`, although all their bytes existed.

**Cause.** Every node denied having the fragments, so an automatic cycle dropped their locators, which was how the sweep noticed the loss. Nothing rebuilds a locator.
Collection also moved the readable blocks of those stripes into new ones, partly on the empty directories, and dropped the old fragments. Keeping only the locators still lost blocks.

**Fix.** A locator is dropped only if its owner has another readable record of the block, or by the sweep. The owner reports the partitions of the lost ones to the sweep instead,
and a check of references verifies each locator that it finds, so that the report survives restarts.
The live blocks of an undecodable stripe are still copied, but its fragments stay while they hold any.

Rejected: a timeout, which [only postpones the loss](../../gc/bugs/missing-page-stops-collection.md). Also rejected: keeping locators only while a fragment is left, since collection drops what is left.

**Still open.** Whatever is written to all three empty directories, by a fold or by [ordinary compaction](../../node/bugs/compaction-onto-empty-directories.md), is lost with them.

**Test.** `GcStripeTest.BlocksAreReadableWhenTheirFragmentsReturnAfterCyclesHaveReportedThem` and `StripeTest.UndecodableStripeIsKeptWhileItHasLiveBlocks`. `ScrubKeepsTheLocatorsOfLostBlocks` replaces the test that required the drop.

**Cost.** A check of references asks the holders of the fragments too. While live blocks are lost, each sweep scans its locators once more.
A kept stripe occupies its space, and makes each cycle read it and check all locators, until its readable blocks are garbage. Not measured.
Later fixes [keep parity too](undecodable-stripe-dropped.md), and drop [the fragments that a lost node brings back](returned-fragments-stay.md).
