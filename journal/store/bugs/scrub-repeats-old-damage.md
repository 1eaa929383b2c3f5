# A scrub named disks that only an earlier check had found damaged

Date: 2027-01-09. Commit: 4a098f9. Status: fixed.

**Found by** a model reviewing the store.

**Symptom.** After three failed devices had returned, the first scrub failed and named readable disks in 3 of 6 runs. The documented next step is `disk purge --damaged`.
Those runs kept no logs, and six more on newer code passed. The same answer came at once from a scrub during which two nodes, with their data back, had yet to start.

**Cause.** The damage report keeps its disks through a check that cannot decide or that fails, and a resumed cycle keeps the findings of its first attempt. The scrub printed that report as its own result, and its error hid that it was incomplete.
That this caused the three original failures is inferred.

**Fix.** The report flags a disk that it has only carried over, and records which request its cycle served. A scrub names only disks that a cycle after its request has found damaged. For the others it fails as incomplete.
The health keeps showing them until a check completes.

**Test.** `AnIncompleteCheckDoesNotConfirmADiskWhoseBlockHasReturned` and `AFailedCheckDoesNotConfirmTheFindingsOfTheCycleThatItResumed`.

**Cost.** Two optional fields in `gc/cycle`. A controller or a command's node of an older release behaves as before.
