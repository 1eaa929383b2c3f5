# A restart after the device had filled reported a loss

Date: 2027-01-09. Commit: 488c6d6. Status: fixed.

**Found by** a model fixing [missing packs](../../store/bugs/missing-pack-unreported.md), from reading.

**Symptom.** In the simulator, other files took all free space just after a node had created packs. Its next start reported a loss, and all its partitions were compared. Nothing was lost.

**Cause.** The pack list could not be saved, so the node published a token that no start accepts.

**Fix.** If the device is full, the list takes its space from the reserve file, which is in the same directory.

**Test.** `RestartAfterTheDeviceHasFilledIsNoLoss`. On a full ext4 device, saves failed once instead of 11 times, at a start after a real loss.

**Cost.** The reserve file is a few KiB short until there is space. If it is empty, or another process takes the freed blocks first, the start still compares all partitions.
