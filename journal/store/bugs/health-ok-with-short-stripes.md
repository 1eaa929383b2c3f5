# The health was `ok` although stripes or objects were short

Date: 2027-01-09. Commit: 5c951d4. Status: fixed.

**Found by** the models that reviewed stripes and collection, as known limits.

**Symptom.** After more than two losses:

1. A stripe that became decodable again, because a holder returned, was repaired only by a scrub.
2. A cycle found a lost stripe only if its sample of locators met it.
3. A cycle that saw a reference without an object reported nothing until the next had named the disk.

**Cause.** A member counted its group as complete although it could not decode some fragments, and compared it again only when the group changed. Nothing passed that knowledge on to collection, and the health ignored suspect partitions.

**Fix.** Such a member compares its group after every change of the table, and every 5 s while a node does not respond. It reports the number of those fragments; a new number starts a cycle, in which
every node checks all its locators before it sweeps. Suspect partitions make the health `degraded`.

**Still open.** Between the end of the repair and the end of that cycle the health is `ok`, unless three holders of one partition have reported losses; see [three rollbacks](three-store-rollbacks.md). A stripe that has lost every fragment is found only by the sample or a scrub.

**Test.** `StripeReturnTest`, `GcStripeTest.UnrecoverableFragmentsStartACycleThatChecksEveryLocator` and `StatusSummaryTest.ExplainsEveryDepartureFromOk`.

**Cost.** A crash during a put can leave an undecodable stripe, and so cause one cycle that scans all locators. Not measured.
