# Safety rules: log

The linked entry says what happens without the rule. A row without a rule continues the one above it.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| Stale guest data never passes for a payload of the log. | `log.keyed_checksums` | `log`: `RejectsTornFrameOverStalePayloadWithEqualCrc32c`, `FetchesNoStalePayloadWithEqualCrc32c` | [keyed-checksums](decisions/keyed-checksums.md) |
| A write is acknowledged at three synced copies. | `log.three_copies` | `log`: `AcknowledgesOnlyAtThreeCopies` | [log](decisions/log.md) |
| | `log.sync_before_acknowledging` | `log`: `SyncsBeforeAcknowledging` | [log](decisions/log.md) |
| The three copies are in one segment. | `log.copies_in_one_segment` | `log`: `CountsCopiesInOneSegment` | [log](decisions/log.md) |
| A writer leaves a segment before it records the end. | `log.leave_segment_before_closing` | `log`: `LeavesSegmentBeforeClosingIt` | [log](decisions/log.md) |
| Takeover seals every open segment, on all but two members. | `log.seal_every_open_segment` | `log`: `SealsEveryOpenSegment` | [log](decisions/log.md) |
| | `log.seal_quorum` | `log`: `SealsAllButTwoMembers` | [log](decisions/log.md) |
| The batch after an idle mark is acknowledged only on all members, until etcd has cleared the mark. | `log.batch_after_idle_mark_needs_all_members` | `log`: `WriteAfterTheMarkSurvivesTwoUndetectedRollbacks` | [takeover](../disk/decisions/takeover.md) |
| The batch after an idle mark is not coded. | `log.batch_after_idle_mark_is_whole` | `log`: `LargeWriteAfterTheMarkSurvivesTwoUndetectedRollbacks` | [coded log](decisions/coded-log.md) |
| A coded batch is acknowledged only with four fragments. | `log.four_fragments` | `log`: `SurvivesTheLossOfAnyTwoMembers` | [coded log](decisions/coded-log.md) |
| After a fallback to copies, no fragment counts as one. | `log.fragment_is_no_copy` | `log`: `FallsBackToThreeCopiesWithoutTwoMembers` | [coded log](decisions/coded-log.md) |
| Recovery ends before a batch that has only one fragment. | `log.one_fragment_is_no_batch` | `log`: `RecoveryDropsABatchWithOneFragment` | [coded log](decisions/coded-log.md) |
| A fragment never replaces a whole copy. | `log.fragment_replaces_no_copy` | `log`: `ADelayedFragmentDoesNotReplaceACopy` | [coded log](decisions/coded-log.md) |
| A piece's checksum depends on its entry and its fragment index. | `log.piece_checksum_names_entry` | `log`: `StalePiecesUnderANewPrefixAreDetected` | [coded log](decisions/coded-log.md) |
| A member answers a seal only after syncing what it accepted. | `log.sync_before_seal_reply` | `log`: `SyncsBeforeRespondingToSeal` | [log](decisions/log.md) |
| The unacknowledged tail gets three copies before it is served. | `log.replicate_tail` | `log`: `ReplicatesTailBeforeServing` | [log](decisions/log.md) |
| The first recorded end is final. | `log.first_end_is_final` | `log`: `KeepsFirstRecordedEnd` | [log](decisions/log.md) |
| Seals outlive segments and restarts. | `log.seals_outlive_streams` | `log`: `SealsOutliveStreams` | [log](decisions/log.md) |
| | `log.restart_seals_segments` | `log`: `RestartSealsSegments` | [log](decisions/log.md) |
| Only a request that was sent after a read arrived confirms it. | `log.confirmation_needs_later_request` | `log`: `AcceptedBatchConfirmsNoLaterRead` | [confirming reads](decisions/confirming-reads.md) |
| A store response confirms no read once its node has sealed the stream. | `log.seal_replaces_token` | `log`: `StoreResponsesConfirmNothingAfterARecovery` | [confirming reads](decisions/confirming-reads.md) |
| A queue at a working member is no failure. | `log.append_waits_in_advancing_queue` | `log`: `BurstIsWrittenOnceAndIsNoFailureOfTheWriter` | [slow devices](bugs/slow-devices-stop-streams.md) |
| Absence counts only from a node that cannot have forgotten. | `log.absence_needs_start_count` | `log`: `InfersNoAbsenceFromRestartedNode` | [log](decisions/log.md) |
| | `log.record_loss` | `log`: `RecordsLoss` | [log](decisions/log.md) |
| | `log.later_frame_proves_damage` | `log`: `TreatsBadFrameBeforeValidOneAsDamage` | [log](decisions/log.md) |
| A recovery waits for a log whose device is left out, until `lost_after`. | `control.failed_log_is_lost_after_timeout` | `sim`: `ShortFailureOfTwoLogDevicesBesideOneRollbackLosesNoWrite` | [devices-as-members](../node/decisions/devices-as-members.md) |
