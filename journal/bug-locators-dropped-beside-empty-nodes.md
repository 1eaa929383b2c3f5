# Locators were dropped while the holders of their stripes were only empty for a while

**Found by** a model reviewing the store.

**Symptom.** With stripes, three of eight nodes ran on empty directories for 40 s, and then on their own again. Hundreds of blocks stayed `EIO`, although all their bytes existed.

**Cause.** Every node denied having the fragments, so an automatic cycle dropped their locators, which was how the sweep noticed the loss. Nothing rebuilds a locator.

**Fix.** A locator is dropped only if its owner has another readable record of the block, or by the sweep. The owner reports the partitions of the lost ones to the sweep instead,
and a check of references verifies each locator that it finds, so that the report survives restarts.

Rejected: a timeout, which [only postpones the loss](bug-missing-page-stops-collection.md). Also rejected: keeping locators only while a fragment is left, since collection drops what is left.

**Still open, by reading.** Collection copies the live blocks out of an undecodable stripe and drops its remaining fragments, parity included. So a block of a missing fragment returns only with that fragment's holder.

**Test.** `GcStripeTest.BlocksAreReadableWhenTheirFragmentsReturnAfterCyclesHaveReportedThem`. `ScrubKeepsTheLocatorsOfLostBlocks` replaces the test that required the drop.
The scenario of `LocatorThatIsPutDuringItsCheckIsKept` has a sole locator, so it no longer depends on the rule that it used to remove; the code of that rule remains.

**Cost.** A check of references asks the holders of the fragments too. While live blocks are lost, each sweep scans its locators once more. Not measured.
