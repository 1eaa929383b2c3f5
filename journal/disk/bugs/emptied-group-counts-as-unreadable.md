# Emptied stripe groups made the loss of one rack unavailable

Date: 2027-01-09. Commit: d484288. Status: fixed.

**Found by** a model testing [the fix for long outages](../../store/bugs/outage-ends-at-lost-after.md), which caused it.

**How it showed.** Nine nodes got the failure domains of three racks after their start, and collection converted their stripes. With one rack off, the health was `unavailable` although an export was exact.

**Cause.** The status skipped an emptied group only if a member had left, not if the group exceeded the domain limit or had a draining member.

**Fix.** It skips every group that needs narrowing, once no usable node has work left in it.

**Test.** `GroupThatExceedsTheDomainLimitCountsUntilNarrowingHasEmptiedIt` in `tests/store`.

**Cost.** None.

**Still open.** A model found that a restarted member reports an emptied group as incomplete until all others respond, so it counts again. `EmptiedGroupDoesNotCountAfterAMemberRestarts` is expected to fail.

**Fixed since.** The [redundancy ledger](../../store/decisions/redundancy-ledger.md) records that a group is empty, so a restart cannot revive it. `EmptiedGroupDoesNotCountAfterAMemberRestarts` passes.
