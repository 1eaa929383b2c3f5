# A repaired loss after an ended outage stopped expiry

Date: 2027-01-09. Commit: bb32a89. Status: fixed.

**Found by** a model testing [the fix for long outages](outage-ends-at-lost-after.md), which caused it. Partly open.

**How it showed.** Three of eight nodes were lost, one returned, and the repair completed. After one more repaired loss, the health stayed `unavailable` and nothing expired, although an export was exact.

**Cause.** `lost_copy_count` stays at three or more while any lost holder may return, also after one has returned. The status then counted every lost holder as unrepaired.

**Fix.** If `lost_copy_count` exceeds the number of lost holders, only those with the same `synchronized_version` count together, since they failed without a repair in between.

**Rejected.** Lowering `lost_copy_count` at a return: the node may be from an earlier, repaired loss, and the removal guard and collection rely on that count.
Comparing the versions in every case: owners that fail together can have different ones, and a missed outage expires history.

**Tests.** `OutageThatHasEndedDoesNotCountWithLaterLosses` and `SecondOutageCounts` in `tests/store`.

**Cost.** An outage is missed if its nodes have different versions and `lost_copy_count` also includes a holder that is not lost.

**Still open.** A lost node of an earlier, repaired loss that was never removed makes the two numbers equal, so the outage seems to continue until lost nodes return or are removed.
`OutageThatHasEndedDoesNotCountWithAnEarlierLoss` is expected to fail. Left to try: recording in the table which nodes each partition has lost since its last complete repair.

**Fixed since.** The [redundancy ledger](../decisions/redundancy-ledger.md) names the nodes that each partition has lost since its last repair. `OutageThatHasEndedDoesNotCountWithAnEarlierLoss` passes.
