# A scrub restored copies while the health was `ok`

Date: 2027-01-09. Commit: 7ec450d. Status: fixed.

**Found** by the scheduled fault run: 6 and 2,558 copies [with seed 1824245820](../measurements/space-under-faults.md#a-fresh-seed-fills-the-cluster). Nothing showed that they were not needed.
A model reading the tests added that four collections preceded that scrub.

**Were they needed?** I [repeated that seed](../../testing/measurements/repeated-fault-runs.md) with a scrub before any collection. A temporary patch wrote out each node's records and fragments before the scrub copied any, and every reference of the walk.
A script compared them. All 436,059 referenced objects had three nodes with the object, or with a locator of a complete stripe. Exactly the 61 copies that the scrub then restored were absent:
60 of unreferenced records, and one of a second locator of a block. That is one run, and the earlier ones cannot be examined any more.

**Cause of the 2,558.** Inferred from the code, since it did not recur. An owner that misses a compaction keeps the locators of the dropped stripe. A scrub drops them only if every node responds to its search, and otherwise copied them to the other owners.

**Fix.** A scrub no longer copies a locator that it could not confirm, if the node has a confirmed record of the same block.
A sweep already knows whether its node lacks a referenced object. It now counts those partitions in `varve_gc_incomplete_partitions_total`, and both fault runs fail if that rises, from the first collection on.

**Tests.** `ScrubFindingsTest.SupersededLocatorThatCannotBeCheckedIsNotCopied`, in which all three owners had that locator without the fix. `SweepCountsAnOwnerThatLacksAReferencedObject` covers the counter.

**Cost.** Not measured.

**What remains.** A scrub still copies the garbage of a node that missed a sweep. The counter does not cover fragments, so a compaction before the scrub can hide a missing one.
