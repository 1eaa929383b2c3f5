# A device that stalled during its sweep stopped all collection

Date: 2027-01-09. Commit: a6d178c. Status: fixed.

**Found by** a model testing the store with `fsfreeze`.

**Symptom.** The cycle never ended, also after the node was declared lost, and no later one started.

**Cause.** The node kept replying "not finished", which counted as progress. The coordinator looked at a node's state only after an error.

**Fix.** Every poll of a long job ends once its node is lost: sweeps, the collection of stripes, compactions, mark tasks and the phases of a scrub.

Rejected: a timeout for nodes with an impaired device. A device that is only slow would never be swept.

**Test.** `CycleNodesTest.LostNodeIsExcludedAlthoughItResponds` and `ScrubEndsOnceANodeWithAStalledDeviceIsLost`.

**Cost.** None. The cycle still waits for `lost_after`.
