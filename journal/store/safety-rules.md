# Safety rules: block store

The linked entry says what happens without the rule. A row without a rule continues the one above it.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| A put is acknowledged, and a probe answers "present", only for synced bytes. | `store.sync_before_acknowledging` | `store`: `SyncsBeforeAcknowledging` | [store-packs-and-index](decisions/store-packs-and-index.md) |
| | `store.probe_only_synced` | `store`: `ProbesOnlyInsideTheSyncedLength` | [store-packs-and-index](decisions/store-packs-and-index.md) |
| | `store.sync_recovered_packs` | `store`: `SyncsThePacksOfAKilledProcess` | [store-packs-and-index](decisions/store-packs-and-index.md) |
| An object that enters an open pack after an epoch has begun counts as marked after a restart. | `store.open_packs_are_not_old` | `store`: `KeepsTheNewObjectsOfAPackThatWasOpenWhenTheEpochBegan` | [pack-list-in-ranges](decisions/pack-list-in-ranges.md) |
| Three copies are on three distinct nodes. | `store.requests_name_node` | `store_cluster`: `NodeAtAddressOfAnotherCountsAsOneCopy` | [simulator](../testing/decisions/simulator.md) |
| A misplaced copy is dropped only after three marking probes, under the same table and epoch. | `store.drop_follows_marking_probes` | `store_cluster`: `DropFollowsMarkingProbes` | [store-placement-and-repair](decisions/store-placement-and-repair.md) |
| | `store.drop_checks_table_version` | `store_cluster`: `DropChecksTableVersion` | [store-placement-and-repair](decisions/store-placement-and-repair.md) |
| | `store.drop_checks_epoch` | `store`: `DropsOnlyInTheExpectedEpoch` | [store-placement-and-repair](decisions/store-placement-and-repair.md) |
| Every lost copy is repaired. | `store.inventory_precedes_copies` | `store_cluster`: `InventoryPrecedesCopies` | [store-placement-and-repair](decisions/store-placement-and-repair.md) |
| | `store.stale_table_is_refused` | `store_cluster`: `StaleTableIsRefused` | [store-placement-and-repair](decisions/store-placement-and-repair.md) |
| | `store.restart_detects_loss` | `store_cluster`: `RestartDetectsLoss` | [store-placement-and-repair](decisions/store-placement-and-repair.md) |
| | `store.loss_outlives_process` | `store`: `ReportsALossAfterEachRestartUntilItIsConfirmed` | [simulator](../testing/decisions/simulator.md) |
| | `store.release_follows_loss_report` | `store_cluster`: `FallbackNodeReportsDamageThatItsHandoffFinds` | [simulator](../testing/decisions/simulator.md) |
| | `store.save_loss_before_publishing` | `store_cluster`: `RestartDoesNotReviveAPublishedLoss` | [simulator](../testing/decisions/simulator.md) |
| | `store.lost_directory_fails_device` | `store`: `DirectoryWithoutFilesFailsTheDeviceOnceAScrubHasFoundIt` | [lost directory](bugs/lost-directory-stays-healthy.md) |
| A purge frees stripes on devices that other files have filled. | `store.stripes_borrow_reserve_file` | `store_cluster`: `StripesAreCompactedOnDevicesThatOtherFilesHaveFilled` | [filled devices](bugs/stripes-stay-on-filled-devices.md) |
| A repair or a drain does not wait for a full owner while others have space. | `store.blocked_partition_leaves_full_owner` | `store_cluster`: `NodeIsRefilledOrDrainedBesideAFullNode` | [full owner](bugs/repair-waits-for-full-owner.md) |
| An overload of reads ends with its cause. | `store.overload_is_not_hedged` | `store_cluster`: `ThroughputLevelsOffAndTheQueuesDrain` | [read overload](bugs/read-overload-never-ends.md) |
| | `store.read_waits_in_advancing_queue` | `store_cluster`: `ReadWaitsBehindTheReadsOfOtherClients` | [read overload](bugs/read-overload-never-ends.md) |
| A root refers to no copy beyond an offset that etcd has, and a starting node compares itself with those. | `store.root_follows_recorded_offsets` | `store_cluster`: `ShortRollbackOfTwoNodesIsRepaired`; `disk`: `NodeReportsTheRollbackOfAFoldOrACreation` | [durable-offsets](decisions/durable-offsets.md) |
| | `store.start_compares_recorded_offsets` | `store_cluster`: `ShortRollbackOfTwoNodesIsRepaired` | [durable-offsets](decisions/durable-offsets.md) |
| | `store.recorded_offsets_are_merged` | `store_cluster`: `SmallFoldOfTheNextProcessKeepsTheRecordedOffsets` | [durable-offsets](decisions/durable-offsets.md) |
| | `store.recent_packs_are_complete` | `store_cluster`: `MissingOrShortPackThatNoListNamesIsRefilled` | [durable-offsets](decisions/durable-offsets.md) |
| | `store.pack_list_names_ranges` | `store`: `RefusesAnEarlierFileOfARange` | [pack-list-in-ranges](decisions/pack-list-in-ranges.md) |
| Work whose copies a restart may have lost before their recording probes them again. | `store.recording_requires_last_start`, `store.ended_session_repeats_probes` | `store_cluster`: `RollbackBeforeTheRecordingRepeatsThePut` | [durable-offsets](decisions/durable-offsets.md) |
| | `store.start_supersedes_offsets` | `store_cluster`: `OffsetsAreNotRecordedBehindTheCheckOfAStartingNode` | [durable-offsets](decisions/durable-offsets.md) |
| | `store.offsets_are_per_process` | `store_cluster`: `LaterWritesAtTheSameOffsetsHideNoRollback` | [durable-offsets](decisions/durable-offsets.md) |
| | `disk.fold_probes_references_of_other_sessions` | `disk`: `FoldRestoresTheCopiesOfALargeWrite` | [durable-offsets](decisions/durable-offsets.md) |
| | `disk.unconfirmed_references_are_degraded` | `disk`: `LargeWriteIsDegradedFromARollbackUntilItsFold` | [durable-offsets](decisions/durable-offsets.md) |
| | `control.orphaned_streams_are_degraded` | `sim`: `HealthIsDegradedUntilTheStreamIsFolded` | [durable-offsets](decisions/durable-offsets.md) |
| | `disk.fold_reports_lost_blocks` | `disk`: `FoldThatFindsNoCopyOfALargeWriteRequestsACheck` | [durable-offsets](decisions/durable-offsets.md) |
| A copy replaces another only once etcd has its offset. | `store.repair_awaits_published_mark` | `store_cluster`: `RollbackOfARepairIsRepaired` | [durable-offsets](decisions/durable-offsets.md) |
| | `stripe.drop_follows_recorded_offsets` | `store_cluster`: `RollbackOfCompactedBlocksIsRepaired` | [durable-offsets](decisions/durable-offsets.md) |
| | `stripe.drop_follows_published_offset` | `store_cluster`: `RollbackOfAHandoffIsReported` | [durable-offsets](decisions/durable-offsets.md) |
| The puts of the previous release are as safe during an upgrade. | `store.previous_release_awaits_publication` | `store_cluster`: `RollbackOfItsPutIsRepaired` | [durable-offsets](decisions/durable-offsets.md) |
| | `store.upgrade_counts_as_loss` | `store_cluster`: `RollbackAtTheUpgradeOfANodeIsRepaired` | [durable-offsets](decisions/durable-offsets.md) |
| A put relies only on a complete stripe that has its block. | `stripe.id_is_unique` | `store_cluster`: `StripesOfOneSecondHaveDistinctIds` | [stripes](decisions/stripes.md) |
| | `stripe.duplicate_matches_whole_hash` | `store_cluster`: `BlockWithTheSamePrefixIsNoDuplicate` | [stripes](decisions/stripes.md) |
| | `stripe.probe_follows_all_acknowledgements` | `store_cluster`: `PutNoticesMemberThatIsWipedBeforeTheOthersHaveFragments` | [stripes](decisions/stripes.md) |
| | `stripe.stale_table_is_refused` | `store_cluster`: `FormerMembersRefuseAStaleWriter` | [stripes](decisions/stripes.md) |
| Compaction drops no stripe or locator that is needed. | `stripe.put_probes_every_fragment`, `stripe.used_stripe_is_kept` | `store_cluster`: `DuplicateKeepsItsStripeThroughTheCycle` | [stripes](decisions/stripes.md) |
| | `stripe.marks_are_of_current_epoch` | `store_cluster`: `MarksOfAnEarlierCycleDropNothing` | [stripes](decisions/stripes.md) |
| | `stripe.start_loads_drop_lists` | `store_cluster`: `PutDoesNotRelyOnARetiredStripeAfterRestarts` | [drop-lists](decisions/drop-lists.md) |
| | `stripe.verdict_requires_its_victims` | `store_cluster`: `CollectorWhoseListIsRemovedDropsNothing` | [drop-lists](decisions/drop-lists.md) |
| | `stripe.group_change_prevents_drop` | `store_cluster`: `VerdictDropsNothingAfterAChangeOfItsGroup` | [drop-lists](decisions/drop-lists.md) |
| | `stripe.absent_member_needs_synchronized_quorum` | `store_cluster`: `StripeIsKeptUnlessEnoughMembersAreSynchronized` | [drop-lists](decisions/drop-lists.md) |
| | `stripe.used_locator_is_kept` | `store_cluster`: `LateRequestDropsNoLocatorThatAPutHasUsed` | [drop-lists](decisions/drop-lists.md) |
| | `stripe.conversion_precedes_drop` | `store_cluster`: `CopiesStayIfTheStripeCannotBeWritten` | [cheaper-collection](../gc/decisions/cheaper-collection.md) |
| | `stripe.members_merge_marks` | `store_cluster`: `RolledBackMemberRegainsItsMark` | [stripes](decisions/stripes.md) |
| | `stripe.drop_follows_copies` | `store_cluster`: `StripeIsKeptIfItsSurvivorsCannotBePut` | [stripes](decisions/stripes.md) |
| | `stripe.absence_needs_every_node` | `store_cluster`: `FragmentsAreKeptAndReadsWaitForThreeLostMembers` | [stripes](decisions/stripes.md) |
| A put's mark on a stripe survives rollbacks and handoffs. | `stripe.put_spans_no_restart` | `store_cluster`: `DuplicateSurvivesRollbacksOfAllMembersDuringItsProbes` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| | `stripe.retirement_spans_no_restart` | `store_cluster`: `DuplicateSurvivesRollbacksOfAllMembersDuringTheRetirement` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| | `stripe.used_stripe_is_kept` | `store_cluster`: `RetirementFindsMarksOfMembersThatLackedTheirFragments` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| | `stripe.partial_listing_needs_synchronized_members` | `store_cluster`: `SuccessorsAwaitFormerMembersThatAreDown` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| A put leaves three locators of an unretired stripe. | `stripe.retired_fragment_fails_probe` | `store_cluster`: `PutDoesNotRelyOnARetiredStripe` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| | `stripe.found_locator_is_replicated` | `store_cluster`: `RetainedBlockKeepsThreeLocatorsThroughTheSweep` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| | `stripe.locators_form_a_set` | `store_cluster`: `HandoffKeepsANewerLocatorBesideAnOlderOne` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| Compaction copies or keeps every block that may be live and readable. | `stripe.survivors_come_from_manifest` | `store_cluster`: `CollectionCopiesSurvivorsWhoseOwnersLackTheirLocators` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| | `stripe.missing_manifest_is_decoded` | `store_cluster`: `ManifestSurvivesTheLossOfTwoDataFragments` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| | `stripe.lost_blocks_are_not_copied` | `store_cluster`: `LostBlocksDoNotPreventCopyingTheRestOfTheirStripe` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| | `stripe.unrecoverable_stripe_is_kept` | `store_cluster`: `FragmentsAreKeptAndReadsWaitForThreeLostMembers` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| | `gc.unknown_mark_is_live` | `gc`: `BlockIsLiveIfNoOwnerHasTheMarks` | [stripe-losses-and-leaks](decisions/stripe-losses-and-leaks.md) |
| A stripe regains and keeps all its fragments. | `stripe.members_compare_inventories` | `store_cluster`: `RolledBackMemberDecodesItsFragments` | [stripes](decisions/stripes.md) |
| | `stripe.inventory_needs_two_rounds` | `store_cluster`: `InventoryHasFragmentThatMovesDuringTheListing` | [stripes](decisions/stripes.md) |
| | `stripe.new_node_changes_every_group` | `store`: `NodeThatReturnsMakesEveryGroupCompareAgain` | [independent-check-version-2](../testing/measurements/independent-check-version-2.md) |
| | `stripe.restart_of_former_member_counts` | `store_cluster`: `DuplicateSurvivesRollbacksOfMembersThatAreThenReplaced` | [independent-check-version-2](../testing/measurements/independent-check-version-2.md) |
| | `stripe.listing_needs_newest_table` | `store_cluster`: `ListingProvesNoAbsenceAcrossRollbacks` | [independent-check-version-2](../testing/measurements/independent-check-version-2.md) |
| | `stripe.old_groups_obey_domain_limit` | `store_cluster`: `SecondFailureDomainNarrowsStripesUntilTheFirstCanBeLost` | [stripes-review](decisions/stripes-review.md) |
| | `stripe.copies_if_no_code_fits_domains` | `store_cluster`: `BlocksSurviveTheLossOfADomainThatHasAllNodesButOne` | [stripes in one domain](bugs/stripes-depend-on-one-failure-domain.md) |
| | `stripe.transfer_passes_on_mark` | `store_cluster`: `HandoffPassesOnTheMark`, `RepairRestoresTheMark` | [space under faults](measurements/space-under-faults.md) |
| | `store.probe_makes_key_used` | `store_cluster`: `DuplicateKeepsAStripeWhoseFragmentsHaveAllMoved` | [space under faults](measurements/space-under-faults.md) |
| | `store.use_of_key_is_saved` | `store_cluster`: `DuplicateKeepsAMovedStripeThroughRestarts` | [space under faults](measurements/space-under-faults.md) |
| | `stripe.former_holder_merges_marks` | `store_cluster`: `DuplicateSurvivesRollbacksDuringAStalledHandoff` | [space under faults](measurements/space-under-faults.md) |
| | `stripe.drop_follows_handoff` | `store_cluster`: `FormerHolderKeepsFragmentThatItsSuccessorRefuses` | [stripes](decisions/stripes.md) |
| | `stripe.drop_needs_complete_stripe` | `store_cluster`: `FormerHolderKeepsFragmentWhileTheStripeIsIncomplete` | [stripes](decisions/stripes.md) |
| The ledger names every node on which an object may depend. | `ledger.awaited_node_keeps_its_debt` | `store`: `LostNodeHoldsLastCopiesAfterALaterLoss` | [redundancy-ledger](decisions/redundancy-ledger.md) |
| | `ledger.change_reopens_stranded_debts` | `store`: `ThirdOwnerThatReturnsEmptyIsALoss` | [redundancy-ledger](decisions/redundancy-ledger.md) |
| | `ledger.former_member_is_a_debt` | `store`: `ThirdFormerMemberIsNeededAfterTheRemovalOfTwo` | [redundancy-ledger](decisions/redundancy-ledger.md) |
| | `ledger.racing_loss_is_counted` | `store`: `LossThatIsPublishedDuringAnUpdateOfTheTableCounts` | [redundancy-ledger](decisions/redundancy-ledger.md) |
| A stripe that looks unfinished is kept while the ledger allows that it was lost. | `stripe.collector_reads_ledger` | `store_cluster`: `FirstFragmentThatReturnsAfterTheLossOfAllIsKept` | [redundancy-ledger](decisions/redundancy-ledger.md) |
| Work that restores redundancy leaves space for writes. | `stripe.narrowing_leaves_client_space` | `store_cluster`: `NarrowingThatDoesNotFitLeavesSpaceForClients` | [repair-fills-the-cluster](bugs/repair-fills-the-cluster.md) |
| | `store.repair_leaves_client_space` | `store_cluster`: `RepairThatDoesNotFitLeavesSpaceForClients` | [repair-fills-the-cluster](bugs/repair-fills-the-cluster.md) |
| An object on lost nodes is not reported as missing. | `store.absence_needs_every_node` | `store_cluster`: `GetWaitsForThreeLostOwners` | |
| An object that moves is not reported as missing. | `store.absence_needs_two_rounds` | `store_cluster`: `AbsenceNeedsTwoRounds` | [store-placement-and-repair](decisions/store-placement-and-repair.md) |
| The packs of all devices of a node have distinct ids. | `store.pack_ids_are_reserved` | `store_cluster`: `PacksOfANodeWithoutEtcdStayWithinItsReservation` | [devices-as-members](../node/decisions/devices-as-members.md) |
| | `store.changed_devices_skip_reserved_ids` | `store_cluster`: `KeepsObjectsOfDevicesThatWereUsedWithoutEachOther` | [devices-as-members](../node/decisions/devices-as-members.md) |
| A filter that is read from a file is used only if it is intact. | `store.run_filters_are_verified` | `store`: `DamagedFilterRebuildsTheIndex` | [index-memory](decisions/index-memory.md) |
| | `store.paged_marks_are_verified` | `store`: `DamagedFilterEndsTheSweepAndTheNextCycleSucceeds` | [index-memory](decisions/index-memory.md) |
| A sweep begins only once the paged filters have every mark. | `store.completion_writes_paged_marks` | `store`: `CompletionWritesTheMarksThatAreHeldBack` | [index-memory](decisions/index-memory.md) |
| A record that moves during a sweep is examined. | `store.sweep_sees_moved_records` | `store`: `RecordsThatMoveDuringASweepAreNeitherMissedNorKept` | [helper-loops](decisions/helper-loops.md) |
| Tables survive a change of devices only if all directories were last used together. | `store.tables_need_shared_identity` | `store`: `ReturningFirstDirectoryDoesNotUndoAPut` | [index-through-device-changes](decisions/index-through-device-changes.md) |
| No manifest is saved until the lost shards are restored. | `store.manifest_follows_restoration` | `store`: `PowerLossAtAnyTimeLosesNoEntry` | [index-through-device-changes](decisions/index-through-device-changes.md) |
