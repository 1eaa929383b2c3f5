# A review of the tests changed since c9a4ca6

Date: 2027-01-10. Commit: e16e9330. Status: recorded.

A model that wrote none of the changes read every hunk of `git diff -M c9a4ca6 -- tests bench`, which has none in `bench`. It built and ran nothing, so these verdicts come from reading, and the repairs are untested.

| test | verdict | reason, and repair |
|---|---|---|
| `FullNodeThatStaysDoesNotBlockNarrowing`, `NodeThatFillsBeforeItHasAReserveFileDoesNotBlockNarrowing` | weaker | The node is filled again at second 60 of 70. Until then it keeps the space that it frees, so nothing ensures that it still lacks a reserve file. Limit its free space in short steps throughout the wait, and assert that the file is absent. |
| `NoTimeFallsBetweenTheRestoreEntries` | weaker in one case | Spreading a lead of 1 h was a bug, and a new test covers that lead. But a lead below 1 s still spreads, and no assertion says what a time before the shared timestamp selects on another member. Restore the removed check of disk `c`. |
| `CompactionProceedsWhileTwoOfFiveNodesAreFull` | as strict | Its setup also exhausts the reserve file, which compaction can now borrow. The assertions are the same. |
| `TableHeadCountsOnlyUnderTheCurrentEpoch` | as strict | It makes the folds that a move used to force, and fails on stale contents without its rule. `LaggingMoveTest` covers a return without them. |
| `AFastHostClockShortensNothing` | as strict | The clock now steps. `NoSingleWrongClockChangesWhatATimeRestores` covers a constant offset. |
| `OwnerServesTheRestoredDiskOnlyToNewClients`, `OwnerThatHasMissedTheCommitServesNoFormerState` | as strict | They required a reader to continue across a restore, which was a bug. Any successful read now fails them. |
| `test_third_unresponsive_node_is_removed_only_with_force` | as strict | Confirming an unjournaled removal was a bug. It checks the effect, the error and the repetition. The repetition fails if node 3 takes over 10 s to catch up with the journal, so retry it with `wait_until`. |
| `ADeleteMarkerDoesNotForkTheChain`, `BitFlipYieldsAnEarlierStateAndIsReported`, `RepairLeavesANodeThatFillsAfterTheLoss`, `test_recovery_page.py`, `test_backup.py`, `test_attachment_upgrade.py`, `test_device_upgrade.py` | stricter | They assert more, expect success instead of a known failure, or are no longer skipped. |
| all other changed tests and harnesses | as strict | They follow interfaces, a rule's name, cluster version 4 or the move of the known issues. |
| `TimeoutOfACompactionIsNoLackOfSpace` (new) | can check nothing | It checks the code only if the put fails. Require the failure for its fixed seed. |
| `test_standby_keeps_its_disk_through_large_writes_and_a_growth` (new) | fragile | It waits for exactly two lines with `reached`, which count manifests and not points, so a round with two manifests would make it a race. Wait for the disk's new size and at least two lines. |
| `test_gateway_whose_credential_has_expired_opens_no_further_connection` (new) | depends on timing | Its gateway must start and connect within the certificate's 25 s, like that of the test beside it. |
| `NoWriteWaitsASecondForCollection` (new) | depends on the seed | It requires the known stall for every seed of its suite, so a run with other seeds fails if one has none. Give it a fixed seed. |

Afterwards, the two tests that could fail by chance on real processes were changed to wait for their conditions. Restoring the check of an ambiguous time to `NoTimeFallsBetweenTheRestoreEntries` failed: a lead of 1 s is within the clock error, and is not refused. The other remarks are open.
