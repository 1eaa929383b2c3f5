# The fault run could not upgrade from 0.2.0

Date: 2027-01-09. Commit: 89397b1. Status: fixed.

**Found by** a model reviewing fixes.

**Symptom.** `bench/fault_run --upgrade-from` with release 0.2.0 ended at once with "the version was raised before node_id=1 supported it".

**Cause.** Its checks assumed that the older binary supports only cluster version 1.

**Fix.** They use the versions that the nodes report before and after the upgrade. The older binary must be refused if its version is lower.

**Test.** The run itself, from both releases. CI has no older binary for it.

**Cost.** None.
