# Collection without a member filled the cluster with copies of duplicates

Date: 2027-01-09. Commit: e670470. Status: fixed.

**Found by** a model testing [collection without an absent member](collection-needs-every-member.md), which caused it.

**Symptom.** Stored data was written again while one of five nodes was down, which duplicated it in 2+2. That node returned, another went down, and a cycle ran.
Without a client write, three nodes of 200 MiB went from 156 to 181 MiB and writes got `ENOSPC`, in 4 of 4 runs. Further outages used up the reserves. No data was lost.

**Cause.** The estimate counts a live block with a newer copy as garbage, and the compactor lets its put use the reserves, since it should take no space.
But a put reuses a stripe only if all its members respond. So it stored a third copy, 2 bytes for each 1.33 that were dropped.

**Fix.** Where a member is omitted, every live block counts as a new copy: in the estimate, in the claim to the reserves, and in an exact comparison before the put, which also covers the error of the sample.
A stripe that fails the comparison is kept. Dead and mostly dead stripes are collected as before.

Rejected: counting a duplicate if all members of its stripe are writable. That is a prediction again, since the locator is a hint and the omitted node can still look writable.

**Tests.** `DuplicatesAreNotCopiedWhileAMemberOfBothStripesIsDown` and `SurvivorsAreNotCopiedIfTheyTakeMoreSpaceThanEstimated`.

**Cost.** The duplicates in a stripe stay while one of its members is down. No format or protocol changes.

**Not covered.** The comparison uses the code that puts have at that moment, so a second failure during the put can still enlarge the batches in flight.
A stripe whose members all respond still counts its duplicates as garbage if their other stripe has a member that is down. From the code, their copy takes more space only if it must avoid a full node by a narrower code. That was not tested.
