# An outage ends when one of its three nodes is removed

Date: 2027-01-09. Commit: bb32a89. Status: fixed.

**Found by** a model testing [the fix for long outages](../../store/bugs/outage-ends-at-lost-after.md). Open.

**How it showed.** Three of seven nodes went off, and one was removed with `--force`. The health was `degraded` while an export hung, and history expired before the other two returned.

**Cause.** The status counts only the lost holders of a partition, of which a removed or wiped node is none. The controller also requires three failed nodes that are not removed.

**Not fixed.** No change was tried. The table and the inventories do not tell a third holder that was removed from one that has returned and been copied: both leave two lost holders and a `lost_copy_count` of three.
Counting both would stop expiry for good in a working cluster. Left to try: recording in the table which nodes each partition has lost since its last complete repair.

**Test.** `TwoLostOwnersCountAfterTheThirdIsRemoved` in `tests/store` is expected to fail.

**Fixed since.** The [redundancy ledger](../../store/decisions/redundancy-ledger.md) keeps the debt of a removed or emptied node beside those of the absent ones. The controller also asked for the status only with three failed nodes, and now does with any debt. The tests are `TwoLostOwnersCountAfterTheThirdIsRemovedOrReturnsEmpty` and `UptimeStaysStoppedUntilTheLastOfThreeLostNodesIsRemoved`.
