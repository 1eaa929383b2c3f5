# Safety rules: ownership and attachments

The linked entry says what happens without the rule. A row without a rule continues the one above it.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| The log keeps handed-over entries until no record names them. | `log.hold_handed_over_batches` | `disk`: `LogKeepsTheEntriesThroughLaterFolds` | [takeover](decisions/takeover.md) |
| A request to fold a disk is repeated at its next owner after a handover. | `disk.fold_request_follows_handover` | `disk`: `CloneWhoseFoldAHandoverOvertakesHasEveryWrite` | [takeover](decisions/takeover.md) |
| A handover records no head that a fold has replaced. | `disk.handover_records_current_head` | `disk`: `RecordsTheHeadOfAFoldThatIsBeingCommitted` | [takeover](decisions/takeover.md) |
| A fold publishes no head for a disk that has left and returned since the fold selected it. | `disk.returned_disk_keeps_its_head` | `disk`: `DiskReturnsBeforeTheFoldOfItsFormerEntries` | [takeover](decisions/takeover.md) |
| A disk with unfolded references is folded, not handed over. | `disk.handover_excludes_references` | `disk`: `DiskWithReferencesIsFoldedInstead` | [takeover](decisions/takeover.md) |
| A large write is logged only once all its fragments are durable. | `stripe.write_awaits_every_fragment` | `disk`: `EntryWaitsForEveryFragment` | [payload-stripes](decisions/payload-stripes.md) |
| A cycle keeps or replaces an unfolded stripe. | `disk.mark_references_of_live_streams` | `disk`: `CycleKeepsTheStripeOfALiveStream` | [payload-stripes](decisions/payload-stripes.md) |
| | `disk.mark_references_of_fenced_streams` | `disk`: `CycleKeepsTheStripeOfAFencedStream` | [payload-stripes](decisions/payload-stripes.md) |
| | `disk.reference_needs_current_epoch` | `disk`: `StripeThatACycleHasOvertakenIsNotLogged` | [payload-stripes](decisions/payload-stripes.md) |
| The health counts an unfolded stripe that may lack a fragment. | `disk.unconfirmed_references_are_degraded` | `disk`: `EntryIsDegradedFromARollbackUntilItsFold` | [payload-stripes](decisions/payload-stripes.md) |
| A fold probes every member before it relies on an unfolded stripe. | `stripe.put_probes_every_fragment` | `disk`: `FoldReplacesAStripeOfWhichAMemberHasLostItsFragment` | [payload-stripes](decisions/payload-stripes.md) |
| A fold discards no stripe that may have a locator. | `disk.discard_needs_private_stripe` | `disk`: `FoldDiscardsNoStripeThatACycleHasPublished` | [payload-stripes](decisions/payload-stripes.md) |
| A held disk accepts no write, under any owner. | `disk.hold_blocks_writes` | `disk`: `HeldDiskAcceptsNoWrite` | [atomic-operations](decisions/atomic-operations.md) |
| A held disk answers no read. | `disk.hold_blocks_reads` | `disk`: `OwnerThatHasMissedTheCommitServesNoFormerState` | [held-disk-serves-former-state](bugs/held-disk-serves-former-state.md) |
| Whoever finds a hold waits for the operation's decision. | `disk.reader_waits_for_decision` | `disk`: `ClientOfAHeldDiskWaitsForTheDecision` | [atomic-operations](decisions/atomic-operations.md) |
| After the timeout, the operation is aborted before a hold ends. | `disk.abort_precedes_release` | `disk`: `OwnerAbortsBeforeItGivesUpOnADelayedDecision` | [atomic-operations](decisions/atomic-operations.md) |
| A hold is repeated at the next owner of its disk. | `disk.hold_is_repeated_at_next_owner` | `disk`: `HoldIsRepeatedAtTheNextOwner` | [atomic-operations](decisions/atomic-operations.md) |
| A commit fences the clients of its disks. | `disk.intent_revokes_attachments` | `disk`: `CommitFencesTheClientsOfItsDisks` | [atomic-operations](decisions/atomic-operations.md) |
| No fold changes the head of a held disk. | `disk.fold_skips_held_disk` | `disk`: `FoldDoesNotReplaceTheRestoredHead` | [atomic-operations](decisions/atomic-operations.md) |
| The restore entries of an operation share a timestamp above the last of every member within the clock error. | `disk.restore_entries_share_timestamp` | `disk`: `NoTimeFallsBetweenTheRestoreEntries` | [atomic-operations](decisions/atomic-operations.md) |
| A listing shows all members of a committed operation. | `disk.listing_includes_intents` | `disk`: `ListingShowsACommittedOperationThatNobodyHasFinished` | [atomic-operations](decisions/atomic-operations.md) |
| Intents are roots. | `disk.intents_are_roots` | `disk`: `IntentsAreRoots` | [atomic-operations](decisions/atomic-operations.md) |
| An intent is published under the epoch in which its head was built. | `disk.intent_requires_gc_epoch` | `disk`: `IntentsAreBuiltAgainAfterACycle` | [atomic-operations](decisions/atomic-operations.md) |
| A restore of any kind keeps a fence of cluster version 2. | `disk.restore_keeps_direct_client_fence` | `disk`: `FenceOfVersion2OutlastsEveryKindOfRestore` | [atomic-restore-lifts-version-2-fence](bugs/atomic-restore-lifts-version-2-fence.md) |
| A deleted snapshot follows a raised retention. | `disk.deleted_snapshot_follows_retention` | `disk`: `DeletedSnapshotStaysForTheLongestRetentionSinceItsDeletion` | [deleted-snapshot-ignores-raised-retention](bugs/deleted-snapshot-ignores-raised-retention.md) |
| | `disk.snapshot_expiry_compares_disk` | `disk`: `DelayedExpiryFailsAfterTheRetentionIsRaised` | [deleted-snapshot-ignores-raised-retention](bugs/deleted-snapshot-ignores-raised-retention.md) |
| A revoked attachment reads nothing. | `disk.revoked_attachment_reads_nothing` | `disk`: `ReadsNothingMoreByAnyRoute` | [revoked-attachment-keeps-reading](bugs/revoked-attachment-keeps-reading.md) |
| A shared disk records each writer's attachment. | `disk.shared_writer_records_attachment` | `disk`: `ItsDetachmentNeedsForceAndEndsIt` | [detach-of-shared-disk-ignores-writer](bugs/detach-of-shared-disk-ignores-writer.md) |
| A failed send detaches no writer. | `nbd.failed_send_is_no_close` | `disk`: `FailedSendIsNoClose` | [failed-send-counts-as-close](bugs/failed-send-counts-as-close.md) |
| A time before a member's later restore entry is ambiguous. | `disk.late_restore_entry_is_ambiguous` | `disk`: `WrongTimestampOfOneMemberMakesOnlyItsOwnTimesAmbiguous` | [operation-spreads-wrong-timestamp](bugs/operation-spreads-wrong-timestamp.md) |
| Of two operations on one disk, the earlier waits. | `disk.earlier_operation_waits` | `disk`: `OneOfTwoCrossingOperationsCommits` | [crossing-operations-both-fail](bugs/crossing-operations-both-fail.md) |
| The history quota counts restored states. | `disk.quota_counts_restored_states` | `api`: `StatesThatOnlyRestoresRetainCount` | [history-quota-ignores-restores](bugs/history-quota-ignores-restores.md) |
| | `disk.retained_states_end_allowances` | `api`: `RetainedStatesBeyondTheQuotaEndTheAllowances` | [history-quota-ignores-restores](bugs/history-quota-ignores-restores.md) |
| A listing has the records of one revision. | `disk.listing_has_one_revision` | `disk`: `ListingHasTheRecordsOfItsRevision` | [quota-exceeded-beside-upload](../control/bugs/quota-exceeded-beside-upload.md) |
| Whatever sets rate limits compares the project. | `disk.rate_limits_compare_project` | `api`: `NoRateLimitPassesAConcurrentlyLoweredQuota` | [rate-limit-above-lowered-quota](../control/bugs/rate-limit-above-lowered-quota.md) |
| A token is valid only while its project exists. | `disk.token_needs_its_project` | `api`: `InterruptedDeletionOfAProjectLeavesNoValidToken` | [refused-project-deletion-revokes-tokens](../control/bugs/refused-project-deletion-revokes-tokens.md) |
| A disk's removal keeps its final counters. | `disk.removal_keeps_usage` | `api`: `RequestsAfterTheLastSampleOfARemovedDiskAreCountedOnce` | [usage-loses-requests-of-removed-disk](../control/bugs/usage-loses-requests-of-removed-disk.md) |
| A stalled disk's writes take only spare buffers. | `nbd.stalled_write_takes_spare_space` | `disk`: `ItsWritesStopNoOtherDisk` | [stalled-writes-hold-payload-pool](bugs/stalled-writes-hold-payload-pool.md) |
| | `nbd.stalled_payloads_overflow` | `disk`: `WritesThatHadFilledThePoolBeforeTheStallStopNoOtherDisk` | [stalled-writes-hold-payload-pool](bugs/stalled-writes-hold-payload-pool.md) |
| A read holds no shared buffer between its attempts. | `nbd.waiting_read_releases_space` | `disk`: `ItsReadsStopNoOtherDisk` | [held-reads-hold-reply-pool](bugs/held-reads-hold-reply-pool.md) |
| A refresh of a floor passes the disk's waiting requests. | `gateway.refresh_passes_requests` | `disk`: `FirstWriteDoesNotWaitForTheRateLimitOfAnotherDisk` | [first-write-waits-for-throttled-disk](../gateway/bugs/first-write-waits-for-throttled-disk.md) |
| Every later owner ends the writers of a detached attachment. | `disk.detach_is_recorded_for_successors` | `disk`: `OwnerThatFailsAtTheCommitOfADetachmentLeavesNoWriter` | [failed-detachment-leaves-writer](bugs/failed-detachment-leaves-writer.md) |
| An undeletion replaces the attachments that were valid. | `disk.undeletion_replaces_attachments` | `disk`: `ReplayAndUndeletionReplaceOnlyTheValidOnes` | [undeleted-volume-has-no-attachment](../control/bugs/undeleted-volume-has-no-attachment.md) |
| Snapshots are roots. | `disk.snapshots_are_roots` | `disk`: `SnapshotOutlivesTheRetention` | [snapshots](decisions/snapshots.md) |
| A snapshot is published under the epoch in which its head was built. | `disk.snapshot_requires_gc_epoch` | `disk`: `SnapshotIsBuiltAgainAfterACycle` | [snapshots](decisions/snapshots.md) |
| A deleted snapshot stays for its disk's retention. | `disk.deleted_snapshot_is_retained` | `disk`: `DeletedSnapshotStaysForTheRetentionEvenIfThatIsShortened` | [snapshots](decisions/snapshots.md) |
| Busy disks leave a part of the reserve to quiet ones. | `disk.reserve_is_shared` | `disk`: `QuietDiskPassesBusyOnesWhileNothingIsFolded` | [pacing-writes](decisions/pacing-writes.md) |
| A disk does not wait for its fair share after a large write. | `disk.overdue_writes_pass` | `disk`: `DiskDoesNotStallAfterALargeWrite` | [overdue-writes](decisions/overdue-writes.md) |
| The reserve does not fill the log's queue. | `disk.reserve_keeps_in_flight_bound` | `disk`: `QuietDiskWaitsOnlyForTheBoundOnBytesInFlight` | [overdue-writes](decisions/overdue-writes.md) |
| Writes slow down before the bound on unfolded data. | `disk.writes_are_paced` | `disk`: `BusyDisksContinueThroughAPauseOfTheFold` | [pacing-writes](decisions/pacing-writes.md) |
| Writes slow down before the store is full of garbage. | `disk.writes_are_paced_by_free_space` | `sim`: `NoWriteWaitsASecondForCollection` | [writes-stop-on-a-nearly-full-cluster](bugs/writes-stop-on-a-nearly-full-cluster.md) |
| A quiet disk continues while other writes wait for collection. | `disk.quiet_disk_passes_wait_for_space` | `disk`: `QuietDiskContinuesWhileBusyOnesWaitForSpace` | [writes-stop-on-a-nearly-full-cluster](bugs/writes-stop-on-a-nearly-full-cluster.md) |
| Recovered entries do not stop a successor's writes. | `disk.takeover_leaves_backlog_space` | `disk`: `TakeoverAtTheBoundStallsNoDiskAndKeepsTheBound` | [pacing-writes](decisions/pacing-writes.md) |
| A fold takes the stream's own entries beside recovered ones. | `disk.fold_shares_with_recovered_entries` | `disk`: `WritesKeepAShareOfTheFoldAfterATakeover` | [pacing-writes](decisions/pacing-writes.md) |
| A slow fold is short, so that putting its blocks again stops no writes. | `disk.slow_fold_shortens_cut` | `disk`: `BusyDisksContinueWhileAFoldPutsItsBlocksAgain` | [short-folds-and-spread-backlogs](decisions/short-folds-and-spread-backlogs.md) |
| An owner stops serving before it releases a disk. | `disk.release_stops_serving_first` | `disk`: `OwnerStopsServingBeforeItReleases` | [disk-server](decisions/disk-server.md) |
| A fold shrinks until it fits between two collection cycles. | `disk.swept_fold_halves_cut` | `disk`: `FoldShrinksUntilItFitsBetweenTwoCollectionCycles` | [deadlines-on-progress](../store/decisions/deadlines-on-progress.md) |
| A cycle keeps stored entries and their blocks. | `disk.stored_entries_are_roots` | `disk`: `OutlastCollection` | [fold-frees-the-log](decisions/fold-frees-the-log.md) |
| | `disk.mark_references_of_stored_entries` | `disk`: `TheirBlocksOutlastCollection` | [fold-frees-the-log](decisions/fold-frees-the-log.md) |
| | `disk.mark_entries_stored_during_cycle` | `disk`: `TheirBlocksOutlastTheCycleDuringWhichTheyAreStored` | [fold-frees-the-log](decisions/fold-frees-the-log.md) |
| A fold drops no detachment that its heads lack. | `disk.fold_relogs_detachments` | `disk`: `DetachmentOfASkippedDiskOutlastsItsOwner` | [detachments-in-the-log](decisions/detachments-in-the-log.md) |
| Restores leave the space for a failed owner's last writes. | `disk.restore_leaves_fold_reserve` | `disk`: `LastWritesOfAFailedOwnerAreFoldedAfterRestoresHaveTakenTheirReserve` | [fold-frees-the-log](decisions/fold-frees-the-log.md) |
| A head in a stream's table counts only under the current epoch. | `disk.table_head_needs_current_epoch` | `disk`: `TableHeadCountsOnlyUnderTheCurrentEpoch` | [disk-server](decisions/disk-server.md) |
| A read needs the lease. | `disk.read_needs_lease` | `disk`: `IsolatedOwnerServesNoStaleRead` | [disk-server](decisions/disk-server.md) |
| A reply raises its process's floor before the client sees it, also that of a resent write. | `gateway.reply_raises_floor` | `disk`: `ReplyRaisesTheFloor`, `ReplyToAResentWriteRaisesTheFloor` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| An owner stamps no write below the floor that precedes it. | `disk.timestamp_respects_floor` | `disk`: `OwnerStampsNoWriteBelowItsFloor` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| A session's first write waits for a refresh of all disks of its process. | `gateway.first_write_waits_for_refresh` | `disk`: `FirstWriteAfterAMigrationWaitsForARefresh`, `FirstWriteAfterAGatewayRestartWaitsForARefresh` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| | `gateway.refresh_waits_for_recovery` | `nbd`: `RefreshIncludesSessionsThatAreResumedLater` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| | `gateway.refresh_reads_former_disks` | `disk`: `RefreshReadsADiskThatTheGuestHasNotReopenedYet` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| A floor over 1 s ahead needs its checksum, and makes the times before it ambiguous. | `disk.distant_floor_needs_checksum` | `disk`: `ClientCannotInventADistantFloor` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| | `disk.distant_floor_is_recorded` | `disk`: `TimeWithinTheLeadOfAFloorIsRefused` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| A cut reads each disk twice. | `disk.cut_reads_twice` | `disk`: `SecondPassFindsAWriteThatTheFirstMissed` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| A quorum confirms each pass of a cut, and each refresh. | `disk.owner_request_needs_confirmation` | `disk`: `FormerOwnerAnswersNoPass` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| | `disk.refresh_needs_confirmation` | `disk`: `FormerOwnerAnswersNoRefresh` | [floors-and-cuts](decisions/floors-and-cuts.md) |
| A newer writer, or an in-place restore, fences older attachments. | `disk.write_fences_older_attachments` | `disk`: `NewerWriterFencesOlderAttachments` | [disk-server](decisions/disk-server.md) |
| | `disk.restore_fences_attachments` | `disk`: `RestoreFencesAttachmentsAcrossFailover` | [disk-server](decisions/disk-server.md) |
| The gateway resumes its attachment, and each request is applied once. | `nbd.resume_attachment` | `nbd`: `ResumptionKeepsFencedClientFromOverwriting` | [nbd-and-gateway](../gateway/decisions/nbd-and-gateway.md) |
| | `disk.skip_applied_requests` | `disk`: `ResentRequestIsAppliedOnce` | [disk-server](decisions/disk-server.md) |
| | `nbd.stop_after_refused_write` | `nbd`: `RefusedWriteIsNeverAcknowledgedAfterResend` | [nbd-and-gateway](../gateway/decisions/nbd-and-gateway.md) |
| A vhost-user guest's requests are resent in the order of their numbers. | `vhost.replay_waits_for_all_queues` | `vhost`: `ReplaysInTheOrderOfNumbersOnceEveryQueueHasStarted` | [vhost-user](../gateway/decisions/vhost-user.md) |
| A request that the guest has seen complete is not resent. | `vhost.recovery_finishes_completion` | `vhost`: `InterruptedCompletionIsReplayedUnlessTheGuestCanSeeIt` | [vhost-user](../gateway/decisions/vhost-user.md) |
| A refused write is retried under a new number. | `vhost.refused_write_loses_its_number` | `vhost`: `RefusedWriteGetsANewNumberAlsoAfterACrash` | [vhost-user](../gateway/decisions/vhost-user.md) |
| After a newer writer, a shared disk takes a write only from a connected client. | `disk.shared_write_needs_connected_client` | `disk`: `DelayedWriteOfAClosedConnectionNeverReplacesNewerData` | [attachments-and-grants](../gateway/decisions/attachments-and-grants.md) |
| After a newer attachment has opened, any disk does. | `disk.older_write_needs_connected_client` | `disk`: `AbandonedWriteIsNotAppliedBetweenTwoReadsOfASuccessor` | [abandoned-write-surfaces-between-reads](bugs/abandoned-write-surfaces-between-reads.md) |
| A probe that can send no byte fails. | `nbd.probe_needs_output` | `disk`: `WriteIsNotAppliedAfterAProbeThatSentNoByte` | [abandoned-write-on-shared-disk](bugs/abandoned-write-on-shared-disk.md) |
| A new attachment sees every earlier entry. | `disk.attachment_waits_for_earlier_writes` | `disk`: `NewAttachmentReadsEveryWriteThatWasSequencedBeforeIt` | [abandoned-write-surfaces-between-reads](bugs/abandoned-write-surfaces-between-reads.md) |
| No attachment opens while a restore commits. | `disk.attachment_waits_for_operation` | `disk`: `RestoreFencesAnAttachmentThatOpensWhileItCommits` | [attachment-during-restore](../gateway/bugs/attachment-during-restore.md) |
| A client that may be returning is refused if its attachment is revoked. | `disk.revoked_origin_is_refused` | `disk`: `IsRefusedAfterARestore` | [attachments](../gateway/decisions/attachments.md) |
| | `gateway.revoked_origin_is_refused` | `disk`: `IsRefusedAfterARestore` | [attachments](../gateway/decisions/attachments.md) |
| Otherwise it joins that attachment. | `disk.returning_client_joins` | `disk`: `DoesNotFenceTheDestinationOfItsMigration` | [attachments](../gateway/decisions/attachments.md) |
| | `gateway.returning_client_joins` | `disk`: `DoesNotFenceTheDestinationOfItsMigration` | [attachments](../gateway/decisions/attachments.md) |
| Only `NBD_CMD_DISC` closes a session. | `nbd.only_disconnect_closes_session` | `disk`: `IsRefusedAfterARestore` | [attachments](../gateway/decisions/attachments.md) |
| An open session may be lost until its client is confirmed. | `nbd.open_session_needs_confirmation` | `disk`: `IsRefusedWhileItsFormerConnectionSeemsOpen` | [attachments](../gateway/decisions/attachments.md) |
| A session is recorded before its reply, and counts as lost after a crash. | `disk.origin_is_recorded_before_reply` | `disk`: `IsRefusedAfterACrashThatFollowsItsHandshakeAtOnce` | [attachments](../gateway/decisions/attachments.md) |
| | `gateway.restart_loses_open_sessions` | `disk`: `IsRefusedAfterACrashThatFollowsItsHandshakeAtOnce` | [attachments](../gateway/decisions/attachments.md) |
| The fence orders attachments first, and then their sessions. | `disk.fence_orders_attachments` | `disk`: `DoesNotFenceTheDestinationOfItsMigration` | [attachments](../gateway/decisions/attachments.md) |
| | `disk.fence_orders_sessions` | `disk`: `SessionsOfOneAttachmentNeverAlternate` | [attachments](../gateway/decisions/attachments.md) |
| A valid named attachment excludes new plain ones. | `disk.named_attachment_excludes_plain_names` | `disk`: `ExcludesPlainNames` | [attachments](../gateway/decisions/attachments.md) |
| `disk detach` ends the attachment's sessions. | `disk.detach_ends_sessions` | `disk`: `DetachmentEndsItsSessionsForGood` | [attachments](../gateway/decisions/attachments.md) |
| A deletion fences. | `disk.deletion_fences_attachments` | `disk`: `DeletionFencesAfterAnUndeletion` | [deletion-does-not-fence](bugs/deletion-does-not-fence.md) |
| A gateway resumes only at a request number of its own. | `nbd.check_last_request_number` | `disk`: `GatewayFailsIfAnotherClientRaisedItsRequestNumber` | [foreign-resumption-drops-writes](../gateway/bugs/foreign-resumption-drops-writes.md) |
| A resumption needs the attachment's secret. | `disk.resumption_needs_secret` | `disk`: `ForeignResumptionDropsNoWriteThatIsInFlight` | [foreign-resumption-drops-writes](../gateway/bugs/foreign-resumption-drops-writes.md) |
| A writer needs `--force` until it has detached. | `disk.writer_outlasts_connection` | `disk`: `RestoreNeedsForceUnderAnIdleWriterWhoseOwnerIsPaused` | [unforced-change-under-writer](../gateway/bugs/unforced-change-under-writer.md) |
| A detachment outlasts its owner. | `disk.record_detachments` | `disk`: `DisconnectedWritersOfASharedDiskFenceNobodyAfterChangesOfOwner` | [disconnected-writers-fence-shared-disk](../gateway/bugs/disconnected-writers-fence-shared-disk.md) |
| | `disk.takeover_adopts_detachments` | `disk`: `DirectDisconnectJustBeforeTheOwnerFailsLeavesNoWriter` | [detachments-in-the-log](decisions/detachments-in-the-log.md) |
| | `nbd.detachment_is_durable_before_reply` | `disk`: `DisconnectJustBeforeTheOwnerFailsLeavesNoWriter` | [many-disconnects-leave-writers](../gateway/bugs/many-disconnects-leave-writers.md) |
| The pin of a gateway's export outlasts its server. | `disk.attachment_pin_outlasts_holder` | `disk`: `PastStateIsResumedAfterItsPurgeAndTheFailureOfItsServer` | [attachments-and-grants](../gateway/decisions/attachments-and-grants.md) |
| A client attaches only the disk id that a current grant names. | `nbd.attach_authorized_disk_id` | `nbd`: `AttachesOnlyTheDiskIdThatWasAuthorized` | [attachments-and-grants](../gateway/decisions/attachments-and-grants.md) |
|  | `control.grant_reads_are_current` | `control`: `RevokedGrantIsRefusedDespiteStaleReads` | [attachments-and-grants](../gateway/decisions/attachments-and-grants.md) |
| A disk that may have lost writes takes no further one. | `disk.accepted_loss_seals_disks` | `disk`: `AcceptedLossReusesNoSequenceNumber` | [accepted-loss](../log/bugs/accepted-loss-reuses-sequences.md) |
| | `disk.sealed_disk_stays_deleted` | `disk`: `AcceptedLossReusesNoSequenceNumber` | [accepted-loss](../log/bugs/accepted-loss-reuses-sequences.md) |
| A sealed disk does not expire before its clone exists. | `disk.needed_sealed_disk_is_kept` | `disk`: `SealedDiskDoesNotExpireBeforeItsCloneExists` | [accepted-loss](../log/bugs/accepted-loss-reuses-sequences.md) |
| A cut-off owner acknowledges nothing after an accepted loss. | `disk.accepted_loss_waits_for_writer` | `disk`: `RemovedOwnerAcknowledgesNoWriteAfterAnAcceptedLoss` | [accepted-loss](../log/bugs/accepted-loss-reuses-sequences.md) |
| | `log.acknowledgement_needs_etcd` | `disk`: `RemovedOwnerAcknowledgesNoWriteAfterAnAcceptedLoss` | [accepted-loss](../log/bugs/accepted-loss-reuses-sequences.md) |
