# A node did not start after its two devices had failed in turn

Date: 2027-01-09. Commit: ae03367. Status: fixed.

**Found by** a model reviewing the store.

**Symptom.** The node ran without its first device, and later without its second. With both back, each start failed: two packs "belong to different stores".

**Cause.** A changed set of directories skipped 2²⁰ pack numbers. Two disjoint sets skipped from the same number to the same number.

**Fix.** Each directory has a number in its identity, and owns every sixteenth range of 2²⁰ pack numbers. A changed set continues in a range of one of its own directories.

Rejected: renaming one of the packs, whose headers contain its number, and setting one aside, which may hold last copies.

**Test.** `LocalStoreTest.KeepsObjectsOfDirectoriesThatWereUsedWithoutEachOther`.

**Cost.** An optional field in the identity, added at the first start with all directories. The set of a store can change about 250 times instead of 4,000, after which a start is refused until the store is emptied (`StartsAfterAThousandChangesOfItsDirectories`, expected to fail).
Directories share a range if they were numbered without each other, or are more than 16; [the published pack number](../../node/bugs/pack-numbers-of-separate-directories.md) separates those.

**Since then,** [a limit in etcd](../../node/decisions/devices-as-members.md#pack-ids) has replaced the ranges, and the tests are `DeviceChangeTest`.
