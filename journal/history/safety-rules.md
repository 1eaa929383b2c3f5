# Safety rules: history and time

The linked entry says what happens without the rule. A row without a rule continues the one above it.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| Every block of a checkpoint is in the previous one, a chunk or a restore entry. | `gc.mark_restore_entries` | `gc`: `MarksTheBlocksOfARestoreWhoseSourceHasExpired` | [garbage-collection](../gc/decisions/garbage-collection.md) |
| The walk of a chunk marks its hash pages. | `gc.mark_chunk_pages` | `gc`: `MarksTheHashPagesOfAChunk` | [shared-hash-pages](decisions/shared-hash-pages.md) |
| A merge is installed only if its inputs are still in the stack. | `history.merge_inputs_in_stack` | `history`: `AMergeThatARestoreOvertakesIsNotInstalled` | [map](decisions/map.md) |
| A clone or a restore first has the owner fold. | `disk.restore_folds_first` | `disk`: `CloneHasTheWritesThatAreOnlyInTheLog` | [independent-check](../testing/measurements/independent-check.md) |
| Cluster time only slews. | `meta.clock_only_slews` | `meta`: `OnlySlewsAfterAllClocksJump` | [cluster-time](../meta/decisions/cluster-time.md) |
| Shortening a retention holds the current state, and the disk, for the former retention. | `disk.shortening_holds_state` | `disk`: `RetentionHoldsTest` | [retention](decisions/retention.md) |
| Expiry needs both cluster time and uptime. | `history.expiry_requires_uptime` | `history`: `AWallClockJumpExpiresNothing` | [map](decisions/map.md) |
