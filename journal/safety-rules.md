# Safety rules

Each rule closes one way to lose data or to give a wrong answer. The code guards it with
`is_rule_enforced("NAME")`, and its test calls `expect_rule_is_necessary`: the scenario must pass, and in
a `sanitize` build it must fail once the rule is removed. Every guard has such a test. The linked entry
says what happens without the rule. A row without a rule continues the one above it.

```sh
scripts/test sanitize                                                      # every scenario
build/sanitize/bin/varve_simulate 1 --count 20 --without-rule GUARD        # random faults without one rule
```

## Metadata

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| An etcd write compares the revision of each key that it replaces. | `log.commit_compares_revision` | `log`: `FencedWriterCommitsNothing` | [independent-check](independent-check.md) |
| An ambiguous commit is settled before anything is deleted or resumed. | `log.settle_ambiguous_commit` | `log`: `SettlesAmbiguousCommit` | [log](log.md) |
| A delayed creation cannot recreate a deleted key. | `log.create_stream_once` | `log`: `CreatesStreamOnce` | [log](log.md) |
| | `disk.create_precedes_removals` | `disk`: `DelayedCreationDoesNotRecreateAPurgedDisk` | [disk-server](disk-server.md) |
| A plain read is only a hint. | `log.confirm_deletion` | `log`: `ConfirmsDeletionWithExactRead` | [log](log.md) |
| An administrative change is applied at most once. | `control.claim_change_once` | `control`: `DoesNotApplyARequestThatWaitedInAPausedNode` | [control-plane](control-plane.md) |
| No change is applied after its command has returned. | `meta.commit_compares_claim` | `sim`: `ResentGrantDoesNotReturnAfterItsRevocation` | [bug-stale-owner-request](bug-stale-owner-request.md) |
| Each removal of a node is checked against all earlier ones. | `control.departures_are_serial` | `control`: `ConcurrentRemovalsSeeEachOther` | [independent-check-version-2](independent-check-version-2.md) |
| Only a controller that reaches a majority declares nodes lost. | `control.count_unresponsiveness_with_majority` | `control`: `DeclaresNoNodeLostFromAMinority` | [control-plane](control-plane.md) |

## Log

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| Stale guest data never passes for a payload of the log. | `log.keyed_checksums` | `log`: `RejectsTornFrameOverStalePayloadWithEqualCrc32c`, `FetchesNoStalePayloadWithEqualCrc32c` | [keyed-checksums](keyed-checksums.md) |
| A write is acknowledged at three synced copies. | `log.three_copies` | `log`: `AcknowledgesOnlyAtThreeCopies` | [log](log.md) |
| | `log.sync_before_acknowledging` | `log`: `SyncsBeforeAcknowledging` | [log](log.md) |
| The three copies are in one segment. | `log.copies_in_one_segment` | `log`: `CountsCopiesInOneSegment` | [log](log.md) |
| A writer leaves a segment before it records the end. | `log.leave_segment_before_closing` | `log`: `LeavesSegmentBeforeClosingIt` | [log](log.md) |
| Takeover seals every open segment, on all but two members. | `log.seal_every_open_segment` | `log`: `SealsEveryOpenSegment` | [log](log.md) |
| | `log.seal_quorum` | `log`: `SealsAllButTwoMembers` | [log](log.md) |
| The batch after an idle mark is acknowledged only on all members, until etcd has cleared the mark. | `log.batch_after_idle_mark_needs_all_members` | `log`: `WriteAfterTheMarkSurvivesTwoUndetectedRollbacks` | [takeover](takeover.md) |
| The batch after an idle mark is not coded. | `log.batch_after_idle_mark_is_whole` | `log`: `LargeWriteAfterTheMarkSurvivesTwoUndetectedRollbacks` | [coded log](coded-log.md) |
| A coded batch is acknowledged only with four fragments. | `log.four_fragments` | `log`: `SurvivesTheLossOfAnyTwoMembers` | [coded log](coded-log.md) |
| After a fallback to copies, no fragment counts as one. | `log.fragment_is_no_copy` | `log`: `FallsBackToThreeCopiesWithoutTwoMembers` | [coded log](coded-log.md) |
| Recovery ends before a batch that has only one fragment. | `log.one_fragment_is_no_batch` | `log`: `RecoveryDropsABatchWithOneFragment` | [coded log](coded-log.md) |
| A fragment never replaces a whole copy. | `log.fragment_replaces_no_copy` | `log`: `ADelayedFragmentDoesNotReplaceACopy` | [coded log](coded-log.md) |
| A piece's checksum depends on its entry and its fragment index. | `log.piece_checksum_names_entry` | `log`: `StalePiecesUnderANewPrefixAreDetected` | [coded log](coded-log.md) |
| A writer records a longer lease before it uses it. | `log.record_lease_before_use` | `log`: `RecordsALongerLeaseBeforeUsingIt` | [takeover](takeover.md) |
| Recovery waits one lease period from the latest renewal or restart. | `log.wait_for_lease` | `log`: `WaitsForLease` | [log](log.md) |
| | `log.restart_counts_as_renewal` | `log`: `CountsRestartAsRenewal` | [log](log.md) |
| A member answers a seal only after syncing what it accepted. | `log.sync_before_seal_reply` | `log`: `SyncsBeforeRespondingToSeal` | [log](log.md) |
| The unacknowledged tail gets three copies before it is served. | `log.replicate_tail` | `log`: `ReplicatesTailBeforeServing` | [log](log.md) |
| The first recorded end is final. | `log.first_end_is_final` | `log`: `KeepsFirstRecordedEnd` | [log](log.md) |
| Seals outlive segments and restarts. | `log.seals_outlive_streams` | `log`: `SealsOutliveStreams` | [log](log.md) |
| | `log.restart_seals_segments` | `log`: `RestartSealsSegments` | [log](log.md) |
| Absence counts only from a node that cannot have forgotten. | `log.absence_needs_start_count` | `log`: `InfersNoAbsenceFromRestartedNode` | [log](log.md) |
| | `log.record_loss` | `log`: `RecordsLoss` | [log](log.md) |
| | `log.later_frame_proves_damage` | `log`: `TreatsBadFrameBeforeValidOneAsDamage` | [log](log.md) |

## Ownership and attachments

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| The log keeps handed-over entries until no record names them. | `log.hold_handed_over_batches` | `disk`: `LogKeepsTheEntriesThroughLaterFolds` | [takeover](takeover.md) |
| A request to fold a disk is repeated at its next owner after a handover. | `disk.fold_request_follows_handover` | `disk`: `CloneWhoseFoldAHandoverOvertakesHasEveryWrite` | [takeover](takeover.md) |
| A handover records no head that a fold has replaced. | `disk.handover_records_current_head` | `disk`: `RecordsTheHeadOfAFoldThatIsBeingCommitted` | [takeover](takeover.md) |
| A disk with unfolded references is folded, not handed over. | `disk.handover_excludes_references` | `disk`: `DiskWithReferencesIsFoldedInstead` | [takeover](takeover.md) |
| An owner stops serving before it releases a disk. | `disk.release_stops_serving_first` | `disk`: `OwnerStopsServingBeforeItReleases` | [disk-server](disk-server.md) |
| A head in a stream's table counts only under the current epoch. | `disk.table_head_needs_current_epoch` | `disk`: `TableHeadCountsOnlyUnderTheCurrentEpoch` | [disk-server](disk-server.md) |
| A read needs the lease. | `disk.read_needs_lease` | `disk`: `IsolatedOwnerServesNoStaleRead` | [disk-server](disk-server.md) |
| A newer writer, or an in-place restore, fences older attachments. | `disk.write_fences_older_attachments` | `disk`: `NewerWriterFencesOlderAttachments` | [disk-server](disk-server.md) |
| | `disk.restore_fences_attachments` | `disk`: `RestoreFencesAttachmentsAcrossFailover` | [disk-server](disk-server.md) |
| The gateway resumes its attachment, and each request is applied once. | `nbd.resume_attachment` | `nbd`: `ResumptionKeepsFencedClientFromOverwriting` | [nbd-and-gateway](nbd-and-gateway.md) |
| | `disk.skip_applied_requests` | `disk`: `ResentRequestIsAppliedOnce` | [disk-server](disk-server.md) |
| | `nbd.stop_after_refused_write` | `nbd`: `RefusedWriteIsNeverAcknowledgedAfterResend` | [nbd-and-gateway](nbd-and-gateway.md) |
| After a newer writer, a shared disk takes a write only from a connected client. | `disk.shared_write_needs_connected_client` | `disk`: `DelayedWriteOfAClosedConnectionNeverReplacesNewerData` | [attachments-and-grants](attachments-and-grants.md) |
| After a newer attachment has opened, any disk does. | `disk.older_write_needs_connected_client` | `disk`: `AbandonedWriteIsNotAppliedBetweenTwoReadsOfASuccessor` | [bug-abandoned-write-surfaces-between-reads](bug-abandoned-write-surfaces-between-reads.md) |
| A probe that can send no byte fails. | `nbd.probe_needs_output` | `disk`: `WriteIsNotAppliedAfterAProbeThatSentNoByte` | [bug-abandoned-write-on-shared-disk](bug-abandoned-write-on-shared-disk.md) |
| A new attachment sees every earlier entry. | `disk.attachment_waits_for_earlier_writes` | `disk`: `NewAttachmentReadsEveryWriteThatWasSequencedBeforeIt` | [bug-abandoned-write-surfaces-between-reads](bug-abandoned-write-surfaces-between-reads.md) |
| No attachment opens while a restore commits. | `disk.attachment_waits_for_operation` | `disk`: `RestoreFencesAnAttachmentThatOpensWhileItCommits` | [bug-attachment-during-restore](bug-attachment-during-restore.md) |
| A deletion fences. | `disk.deletion_fences_attachments` | `disk`: `DeletionFencesAfterAnUndeletion` | [bug-deletion-does-not-fence](bug-deletion-does-not-fence.md) |
| A gateway resumes only at a request number of its own. | `nbd.check_last_request_number` | `disk`: `GatewayFailsIfAnotherClientRaisedItsRequestNumber` | [bug-foreign-resumption-drops-writes](bug-foreign-resumption-drops-writes.md) |
| A resumption needs the attachment's secret. | `disk.resumption_needs_secret` | `disk`: `ForeignResumptionDropsNoWriteThatIsInFlight` | [bug-foreign-resumption-drops-writes](bug-foreign-resumption-drops-writes.md) |
| A writer needs `--force` until it has detached. | `disk.writer_outlasts_connection` | `disk`: `RestoreNeedsForceUnderAnIdleWriterWhoseOwnerIsPaused` | [bug-unforced-change-under-writer](bug-unforced-change-under-writer.md) |
| A detachment outlasts its owner. | `disk.record_detachments` | `disk`: `DisconnectedWritersOfASharedDiskFenceNobodyAfterChangesOfOwner` | [bug-disconnected-writers-fence-shared-disk](bug-disconnected-writers-fence-shared-disk.md) |
| The pin of a gateway's export outlasts its server. | `disk.attachment_pin_outlasts_holder` | `disk`: `PastStateIsResumedAfterItsPurgeAndTheFailureOfItsServer` | [attachments-and-grants](attachments-and-grants.md) |
| A client attaches only the disk id that a current grant names. | `nbd.attach_authorized_disk_id` | `nbd`: `AttachesOnlyTheDiskIdThatWasAuthorized` | [attachments-and-grants](attachments-and-grants.md) |
|  | `control.grant_reads_are_current` | `control`: `RevokedGrantIsRefusedDespiteStaleReads` | [attachments-and-grants](attachments-and-grants.md) |

## Block store

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| A put is acknowledged, and a probe answers "present", only for synced bytes. | `store.sync_before_acknowledging` | `store`: `SyncsBeforeAcknowledging` | [store-packs-and-index](store-packs-and-index.md) |
| | `store.probe_only_synced` | `store`: `ProbesOnlyInsideTheSyncedLength` | [store-packs-and-index](store-packs-and-index.md) |
| | `store.sync_recovered_packs` | `store`: `SyncsThePacksOfAKilledProcess` | [store-packs-and-index](store-packs-and-index.md) |
| Three copies are on three distinct nodes. | `store.requests_name_node` | `store_cluster`: `NodeAtAddressOfAnotherCountsAsOneCopy` | [simulator](simulator.md) |
| A misplaced copy is dropped only after three marking probes, under the same table and epoch. | `store.drop_follows_marking_probes` | `store_cluster`: `DropFollowsMarkingProbes` | [store-placement-and-repair](store-placement-and-repair.md) |
| | `store.drop_checks_table_version` | `store_cluster`: `DropChecksTableVersion` | [store-placement-and-repair](store-placement-and-repair.md) |
| | `store.drop_checks_epoch` | `store`: `DropsOnlyInTheExpectedEpoch` | [store-placement-and-repair](store-placement-and-repair.md) |
| Every lost copy is repaired. | `store.inventory_precedes_copies` | `store_cluster`: `InventoryPrecedesCopies` | [store-placement-and-repair](store-placement-and-repair.md) |
| | `store.stale_table_is_refused` | `store_cluster`: `StaleTableIsRefused` | [store-placement-and-repair](store-placement-and-repair.md) |
| | `store.restart_detects_loss` | `store_cluster`: `RestartDetectsLoss` | [store-placement-and-repair](store-placement-and-repair.md) |
| | `store.loss_outlives_process` | `store`: `ReportsALossAfterEachRestartUntilItIsConfirmed` | [simulator](simulator.md) |
| | `store.release_follows_loss_report` | `store_cluster`: `FallbackNodeReportsDamageThatItsHandoffFinds` | [simulator](simulator.md) |
| | `store.save_loss_before_publishing` | `store_cluster`: `RestartDoesNotReviveAPublishedLoss` | [simulator](simulator.md) |
| A restart counts as a rollback until the peers have compared their recent puts. | `store.restart_is_compared` | `store_cluster`: `ShortRollbackOfTwoNodesIsRepaired` | [store-rollback](store-rollback.md) |
| | `store.journal_duplicates` | `store_cluster`: `RollbackOfObjectsThatWereOldOnThePeersIsRepaired` | [store-rollback](store-rollback.md) |
| | `store.old_put_awaits_published_mark` | `store_cluster`: `RollbackOfThePutsLastCopyIsRepairedHoweverLateItArrived` | [store-rollback](store-rollback.md) |
| | `store.repair_awaits_published_mark` | `store_cluster`: `RollbackOfARepairIsRepaired` | [store-rollback](store-rollback.md) |
| A put relies only on a complete stripe that has its block. | `stripe.id_is_unique` | `store_cluster`: `StripesOfOneSecondHaveDistinctIds` | [stripes](stripes.md) |
| | `stripe.duplicate_matches_whole_hash` | `store_cluster`: `BlockWithTheSamePrefixIsNoDuplicate` | [stripes](stripes.md) |
| | `stripe.probe_follows_all_acknowledgements` | `store_cluster`: `PutNoticesMemberThatIsWipedBeforeTheOthersHaveFragments` | [stripes](stripes.md) |
| | `stripe.stale_table_is_refused` | `store_cluster`: `FormerMembersRefuseAStaleWriter` | [stripes](stripes.md) |
| Compaction drops no stripe or locator that is needed. | `stripe.put_probes_every_fragment`, `stripe.used_stripe_is_kept` | `store_cluster`: `DuplicateKeepsItsStripeThroughTheCycle` | [stripes](stripes.md) |
| | `stripe.marks_are_of_current_epoch` | `store_cluster`: `MarksOfAnEarlierCycleDropNothing` | [stripes](stripes.md) |
| | `stripe.drop_requires_retirement`, `stripe.used_locator_is_kept` | `store_cluster`: `RestartEndsRetirementAndPreventsTheDrop` | [stripes](stripes.md) |
| | `stripe.group_change_prevents_drop` | `store_cluster`: `FragmentThatMovesAwayAndBackIsNotDropped` | [stripes-review](stripes-review.md) |
| | `stripe.drop_requires_own_retirement` | `store_cluster`: `RetirementByAnotherCollectorPermitsNoDrop` | [stripes-review](stripes-review.md) |
| | `stripe.members_merge_marks` | `store_cluster`: `RolledBackMemberRegainsItsMark` | [stripes](stripes.md) |
| | `stripe.drop_follows_copies` | `store_cluster`: `StripeIsKeptIfItsSurvivorsCannotBePut` | [stripes](stripes.md) |
| | `stripe.absence_needs_every_node` | `store_cluster`: `FragmentsAreKeptAndReadsWaitForThreeLostMembers` | [stripes](stripes.md) |
| Stripes begin at cluster version 2. | `stripe.layout_needs_version_2` | `store_cluster`: `StripesBeginOnlyOnceEveryNodeCanReadThem` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| A put's mark on a stripe survives rollbacks and handoffs. | `stripe.put_spans_no_restart` | `store_cluster`: `DuplicateSurvivesRollbacksOfAllMembersDuringItsProbes` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `stripe.retirement_spans_no_restart` | `store_cluster`: `DuplicateSurvivesRollbacksOfAllMembersDuringTheRetirement` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `stripe.retire_at_every_member` | `store_cluster`: `RetirementFindsMarksOfMembersThatLackedTheirFragments` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `stripe.retire_in_two_rounds` | `store_cluster`: `RetirementFindsMarksThatMoveInAHandoff` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `stripe.partial_listing_needs_synchronized_members` | `store_cluster`: `SuccessorsAwaitFormerMembersThatAreDown` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| A put leaves three locators of an unretired stripe. | `stripe.retired_fragment_fails_probe` | `store_cluster`: `PutDoesNotRelyOnARetiredStripe` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `stripe.found_locator_is_replicated` | `store_cluster`: `RetainedBlockKeepsThreeLocatorsThroughTheSweep` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `stripe.locators_form_a_set` | `store_cluster`: `HandoffKeepsANewerLocatorBesideAnOlderOne` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| Compaction copies or keeps every block that may be live and readable. | `stripe.survivors_come_from_manifest` | `store_cluster`: `CollectionCopiesSurvivorsWhoseOwnersLackTheirLocators` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `stripe.missing_manifest_is_decoded` | `store_cluster`: `ManifestSurvivesTheLossOfTwoDataFragments` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `stripe.lost_blocks_are_not_copied` | `store_cluster`: `LostBlocksDoNotPreventCopyingTheRestOfTheirStripe` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `stripe.unrecoverable_stripe_is_kept` | `store_cluster`: `FragmentsAreKeptAndReadsWaitForThreeLostMembers` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| | `gc.unknown_mark_is_live` | `gc`: `BlockIsLiveIfNoOwnerHasTheMarks` | [stripe-losses-and-leaks](stripe-losses-and-leaks.md) |
| A stripe regains and keeps all its fragments. | `stripe.members_compare_inventories` | `store_cluster`: `RolledBackMemberDecodesItsFragments` | [stripes](stripes.md) |
| | `stripe.inventory_needs_two_rounds` | `store_cluster`: `InventoryHasFragmentThatMovesDuringTheListing` | [stripes](stripes.md) |
| | `stripe.new_node_changes_every_group` | `store`: `NodeThatReturnsMakesEveryGroupCompareAgain` | [independent-check-version-2](independent-check-version-2.md) |
| | `stripe.restart_of_former_member_counts` | `store_cluster`: `DuplicateSurvivesRollbacksOfMembersThatAreThenReplaced` | [independent-check-version-2](independent-check-version-2.md) |
| | `stripe.listing_needs_newest_table` | `store_cluster`: `ListingProvesNoAbsenceAcrossRollbacks` | [independent-check-version-2](independent-check-version-2.md) |
| | `stripe.old_groups_obey_domain_limit` | `store_cluster`: `SecondFailureDomainNarrowsStripesUntilTheFirstCanBeLost` | [stripes-review](stripes-review.md) |
| | `stripe.copies_if_no_code_fits_domains` | `store_cluster`: `BlocksSurviveTheLossOfADomainThatHasAllNodesButOne` | [stripes in one domain](bug-stripes-depend-on-one-failure-domain.md) |
| | `stripe.transfer_passes_on_mark` | `store_cluster`: `HandoffPassesOnTheMark`, `RepairRestoresTheMark` | [space under faults](space-under-faults.md) |
| | `store.probe_makes_key_used` | `store_cluster`: `DuplicateKeepsAStripeWhoseFragmentsHaveAllMoved` | [space under faults](space-under-faults.md) |
| | `store.use_of_key_is_saved` | `store_cluster`: `DuplicateKeepsAMovedStripeThroughRestarts` | [space under faults](space-under-faults.md) |
| | `stripe.former_holder_merges_marks` | `store_cluster`: `DuplicateSurvivesRollbacksDuringAStalledHandoff` | [space under faults](space-under-faults.md) |
| | `stripe.drop_follows_handoff` | `store_cluster`: `FormerHolderKeepsFragmentThatItsSuccessorRefuses` | [stripes](stripes.md) |
| | `stripe.drop_needs_complete_stripe` | `store_cluster`: `FormerHolderKeepsFragmentWhileTheStripeIsIncomplete` | [stripes](stripes.md) |
| An object on lost nodes is not reported as missing. | `store.absence_needs_every_node` | `store_cluster`: `GetWaitsForThreeLostOwners` | |
| An object that moves is not reported as missing. | `store.absence_needs_two_rounds` | `store_cluster`: `AbsenceNeedsTwoRounds` | [store-placement-and-repair](store-placement-and-repair.md) |

## History and time

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| Every block of a checkpoint is in the previous one, a chunk or a restore entry. | `gc.mark_restore_entries` | `gc`: `MarksTheBlocksOfARestoreWhoseSourceHasExpired` | [garbage-collection](garbage-collection.md) |
| The walk of a chunk marks its hash pages. | `gc.mark_chunk_pages` | `gc`: `MarksTheHashPagesOfAChunk` | [shared-hash-pages](shared-hash-pages.md) |
| A merge is installed only if its inputs are still in the stack. | `history.merge_inputs_in_stack` | `history`: `AMergeThatARestoreOvertakesIsNotInstalled` | [map](map.md) |
| A clone or a restore first has the owner fold. | `disk.restore_folds_first` | `disk`: `CloneHasTheWritesThatAreOnlyInTheLog` | [independent-check](independent-check.md) |
| Cluster time only slews. | `meta.clock_only_slews` | `meta`: `OnlySlewsAfterAllClocksJump` | [cluster-time](cluster-time.md) |
| Shortening a retention holds the current state, and the disk, for the former retention. | `disk.shortening_holds_state` | `disk`: `RetentionHoldsTest` | [retention](retention.md) |
| Expiry needs both cluster time and uptime. | `history.expiry_requires_uptime` | `history`: `AWallClockJumpExpiresNothing` | [map](map.md) |

## Garbage collection

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| Publishing a root requires the epoch under which its work began. | `gc.publish_requires_epoch` | `gc`: `AFoldThatAWholeCycleOvertakesPutsItsObjectsAgain` | [garbage-collection](garbage-collection.md) |
| | `disk.fold_requires_gc_epoch` | `disk`: `FoldThatLosesTheRaceWithCollectionPutsItsBlocksAgain` | [disk-server](disk-server.md) |
| | `disk.create_requires_gc_epoch` | `disk`: `CloneThatLosesTheRaceWithCollectionStartsOver` | [disk-server](disk-server.md) |
| Long work pins its source, or marks what it refers to. | `disk.pins_are_roots` | `disk`: `PinnedExportSurvivesThePurgeOfItsDisk` | [independent-check](independent-check.md) |
| | `disk.replay_marks_blocks` | `disk`: `ReplayWhosePinIsDroppedRefersToNoCollectedBlock` | [disk-server](disk-server.md) |
| | `disk.replay_fences_attachments` | `disk`: `FencesTheWritersOfItsTarget` | [destructive-commands](destructive-commands.md) |
| | `disk.replay_is_contiguous` | `disk`: `StopsIfAClientWritesBetweenItsSteps` | [destructive-commands](destructive-commands.md) |
| Blocks that only the log refers to are marked. | `disk.mark_references_of_live_streams` | `disk`: `CycleHasLiveStreamsMarkTheirReferences` | [large-writes](large-writes.md) |
| | `disk.mark_references_of_fenced_streams` | `disk`: `CycleMarksTheReferencesOfFencedStreams` | [large-writes](large-writes.md) |
| | `disk.reference_needs_current_epoch` | `disk`: `PutThatOverlapsTheStartOfACycleIsLoggedInFull` | [large-writes](large-writes.md) |
| | `disk.fold_marks_references` | `disk`: `FoldThatPrecedesTheMarkingMarksItsReferences` | [large-writes](large-writes.md) |
| Requests carry the epoch, and a node marks what is put or probed. | `store.requests_carry_epoch` | `store_cluster`: `RequestsCarryEpoch` | [store-placement-and-repair](store-placement-and-repair.md) |
| | `store.mark_on_put_and_probe` | `store`: `MarksEveryPutAndProbeAfterLearningOfTheEpoch` | [store-packs-and-index](store-packs-and-index.md) |
| | `store.relocation_keeps_mark` | `store`: `KeepsMarksThroughCompaction` | [store-packs-and-index](store-packs-and-index.md) |
| | `store.newer_epoch_ends_cycle` | `store`: `EndsACycleAtANewerEpoch` | [store-packs-and-index](store-packs-and-index.md) |
| The mark of a put or probe survives a restart, or the node sweeps nothing in that epoch. | `store.save_marks_before_replying` | `store`: `SavesTheMarkOfAnOldObjectBeforeReplying` | [resumable-collection](resumable-collection.md) |
| | `store.restart_marks_new_locations` | `store`: `KeepsTheNewObjectsOfAnEarlierProcess` | [resumable-collection](resumable-collection.md) |
| | `store.lost_marks_mark_all` | `store`: `SweepsNothingInAnEpochWhosePutMarksAreDamaged` | [resumable-collection](resumable-collection.md) |
| | `store.unsaved_marks_remove_file` | `store`: `RemovesTheFileIfAFullDeviceCannotSaveAMark` | [resumable-collection](resumable-collection.md) |
| | `store.marks_end_at_damage` | `store`: `DiscardsTheEndMarkersThatFollowDamagedMarks` | [stale mark frames](bug-stale-mark-frames.md) |
| A rollback of such marks is repaired or detected before the sweep. | `store.sweep_follows_comparison` | `gc`: `ARestartedNodeSweepsOnlyAfterMergingTheMarksOfItsPeers` | [resumable-collection](resumable-collection.md) |
| | `store.restart_detects_lost_marks` | `gc`: `EtcdRevealsTheLossOfAnOlderMark` | [resumable-collection](resumable-collection.md) |
| An unreadable object suspends the cycle. | `gc.abort_on_unreadable_object` | `gc`: `AnyUnreadableObjectAbortsTheWalk` | [garbage-collection](garbage-collection.md) |
| A node sweeps only if it has every mark and end marker. | `store.sweep_requires_end_markers` | `store`: `SweepsOnlyWithEveryEndMarker` | [store-packs-and-index](store-packs-and-index.md) |
| | `gc.end_marker_follows_all_marks` | `gc`: `WithholdsTheEndMarkerAfterALostBatch` | [garbage-collection](garbage-collection.md) |
| | `store.restart_ends_running_tasks` | `store`: `RefusesTheEndMarkerOfATaskThatBeganBeforeARestart` | [resumable-collection](resumable-collection.md) |
| | `store.failed_write_ends_marks` | `store`: `SavesNoEndMarkerAfterAFailedWrite` | [stripes-measurements](stripes-measurements.md) |
| A coordinator knows every restored layer that a finished task has found. | `gc.findings_precede_end_markers` | `gc`: `AreSavedBeforeTheEndMarkers` | [resumable-collection](resumable-collection.md) |
| | `gc.read_work_at_own_revision` | `gc`: `AreNotLostByAStaleRead` | [resumable-collection](resumable-collection.md) |
| Condemning is atomic with checking the mark, and the object is then absent. | `store.mark_deleted_atomically` | `store`: `ChecksMarksAtomicallyWithDeletion` | [store-packs-and-index](store-packs-and-index.md) |
| | `store.deleted_is_absent` | `store`: `TreatsObjectsMarkedDeletedAsAbsent` | [store-packs-and-index](store-packs-and-index.md) |
| A fragment with a hole never counts as present. | `store.hole_follows_saved_deletion` | `store`: `SavesADeletionBeforePunchingItsHole` | [compaction](compaction.md) |
| | `store.recovery_excludes_holes` | `store`: `FindsHolesInAPackWhoseSavedStateIsLost` | [compaction](compaction.md) |
| A pack is deleted only after its survivors are durable. | `store.delete_pack_after_copies_are_durable` | `store`: `DeletesAPackOnlyAfterItsSurvivorsAreDurable` | [store-packs-and-index](store-packs-and-index.md) |

## Rules that have no switch

- **A clone or a restore writes a checkpoint of its own.** A head can be created only from a checkpoint,
  so there is no branch to remove. `CollectionModelTest` reads clones after their source has expired.
- **Blocks never enter the visited set,** so a block that equals a page hides nothing:
  `WalksAPageThatAnotherDiskHasWrittenAsABlock`.
- **A failed write or sync is never retried.** The device's status is permanent until a restart;
  `ReplacesNodeWhoseDeviceHasFailed` and the random fault tests of the log and the store cover it.
