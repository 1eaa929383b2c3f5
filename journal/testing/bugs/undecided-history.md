# A history of the scheduled fault run ended `undecided`

Date: 2027-01-09. Commit: 7ec450d. Status: fixed.

**Found** by that run, in [three of four runs on one host](../../store/measurements/space-under-faults.md#a-fresh-seed-fills-the-cluster). Those histories were deleted, so they cannot be judged any more.

**Cause.** When the archive missed entries around several reconnections, it knew how many unanswered writes had been applied, but not which, and left all of them open.
The checker learns that its count is wrong only at the first retained entry, and then tries every combination. Its 360 attempts do not reach the right one.

Neither seed missed an entry [when it was repeated](../measurements/repeated-fault-runs.md). So I removed runs of entries from the complete archive of seed 1824245820, whose history is correct:

| entries removed from each of two disks | writes left open | before | now |
|---|---|---|---|
| 5,000 | 40 | **undecided** after 359 orders | pass |
| 5,000 | 41 | pass | pass |
| 15,000 | 61 | **undecided** | pass |
| 15,000 | 160 | **undecided** | pass |
| 60,000 | 452 | **undecided** | pass |

**Fix.** The archive first takes the outcomes that reads prove, and then chooses one assignment that yields the log. The checker verifies that assignment, so the choice can reject a correct history, but cannot accept a wrong one.
With the largest gaps, a planted stale read, wrong restore and lost write were each still rejected. The run now keeps the archive, the original history and every history that fails.
A search in the checker that remembers failed states was rejected on paper, since each attempt still replays the whole log.

**Tests.** `test_unread_entries_leave_no_write_undecided`, `test_log_that_no_outcomes_yield_is_rejected`.

**Cost.** None for the system. `varve bench check` alone can still end undecided.
