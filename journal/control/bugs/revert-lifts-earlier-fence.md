# A reverted line lifted the fence of an earlier restore

Date: 2027-01-09. Commit: f4497e0. Status: fixed.

**Found** by a model testing the fixes of `restore-many`. A forced restore had fenced a direct writer whose connection was then lost. After a later line for that disk was reverted, with "0 stay applied", that client could write.

**Cause.** Every restore ends that fence, as documented, and the revert did not bring it back.

**Fix.** Such a line is not reverted, and is reported as applied.

**Test.** `test_reverted_line_keeps_the_fence_of_an_earlier_restore`.

**Cost.** One more case in which a line stays applied.

The reverts and their tests were removed on 2027-01-10, since an [aborted operation](../../disk/decisions/atomic-operations.md) has nothing to revert.
