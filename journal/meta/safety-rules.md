# Safety rules: metadata

The linked entry says what happens without the rule. A row without a rule continues the one above it.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| An etcd write compares the revision of each key that it replaces. | `log.commit_compares_revision` | `log`: `FencedWriterCommitsNothing` | [independent-check](../testing/measurements/independent-check.md) |
| An ambiguous commit is settled before anything is deleted or resumed. | `log.settle_ambiguous_commit` | `log`: `SettlesAmbiguousCommit` | [log](../log/decisions/log.md) |
| A delayed creation cannot recreate a deleted key. | `log.create_stream_once` | `log`: `CreatesStreamOnce` | [log](../log/decisions/log.md) |
| | `disk.create_precedes_removals` | `disk`: `DelayedCreationDoesNotRecreateAPurgedDisk` | [disk-server](../disk/decisions/disk-server.md) |
| No request is answered by an etcd that lacks what the node has seen. | `meta.requests_require_floor` | `sim`: `RunningNodesRefuseAnOlderEtcd` | [rollback-check](decisions/rollback-check.md) |
| | `meta.progress_outlives_process` | `sim`: `RestartedNodesRefuseAnOlderEtcd` | [rollback-check](decisions/rollback-check.md) |
| Later writes to an older etcd do not hide its loss. | `meta.commit_raises_identity` | `sim`: `OlderEtcdIsRefusedAfterItHasPassedTheLostRevisions` | [rollback-check](decisions/rollback-check.md) |
| One node that knows of a lost change stops all. | `meta.peers_share_progress` | `sim`: `OneNodeWithItsProgressKeepsAllOthersFromStarting` | [rollback-check](decisions/rollback-check.md) |
| A node acts only on revisions that are journaled. | `meta.commit_waits_for_journal` | `meta`: `CommitReturnsOnlyOnceItIsJournaled` | [metadata-journal](decisions/metadata-journal.md) |
| | `meta.read_waits_for_journal` | `meta`: `ReadsReturnOnlyWhatIsJournaled` | [metadata-journal](decisions/metadata-journal.md) |
| A journaled revision is on three nodes. | `meta.journal_needs_three_copies` | `meta`: `TwoCopiesAreNotEnough` | [metadata-journal](decisions/metadata-journal.md) |
| A holder keeps its file until a newer one is synced. | `meta.journal_keeps_previous_file` | `meta`: `PowerLossKeepsEverySyncedRevision` | [metadata-journal](decisions/metadata-journal.md) |
| A full device does not stop commits. | `meta.journal_reserves_space` | `meta`: `FullDeviceAcceptsChanges` | [metadata-journal](decisions/metadata-journal.md) |
| A paused member of etcd does not stop commits. | `meta.journal_replaces_stalled_watch` | `meta`: `StalledWatchesAreReplaced` | [metadata-journal](decisions/metadata-journal.md) |
| A recovery hears a node that has every journaled revision. | `meta.recovery_needs_all_but_two_nodes` | `meta`: `RecoveryWaitsForAllButTwoNodes` | [metadata-journal](decisions/metadata-journal.md) |
| A forced recovery fences every attachment. | `disk.forced_recovery_fences_attachments` | `sim`: `ForcedRecoveryFencesEveryClient` | [forced-recovery](decisions/forced-recovery.md) |
| No disk gains an entry after a forced recovery. | `disk.forced_recovery_seals_disks` | `sim`: `ForcedRecoveryReusesNoSequenceNumber` | [reused-sequences](bugs/forced-recovery-reuses-sequences.md) |
| A clone with the name of a sealed disk begins after that disk's numbers. | `disk.clone_with_sealed_name_begins_later` | `sim`: `CloneWithTheNameOfASealedDiskReusesNoSequenceNumber` | [reused-sequences](bugs/forced-recovery-reuses-sequences.md) |
| It suspends grants, tokens, expiry and collection until its confirmation. | `meta.forced_recovery_awaits_confirmation` | `sim`: `ForcedRecoverySuspendsCollectionUntilItIsConfirmed` | [forced-recovery](decisions/forced-recovery.md) |
| | `meta.empty_node_counts_as_missing` | `meta`: `EmptyNodeCountsAsMissing` | [metadata-journal](decisions/metadata-journal.md) |
| | `meta.recovery_takes_newest_journal` | `meta`: `RecoveryTakesTheNewestJournal` | [metadata-journal](decisions/metadata-journal.md) |
| | `meta.journal_records_its_position` | `meta`: `NodeThatHasLostItsLastFramesCountsAsMissing` | [recovery-undoes-confirmed-changes](bugs/recovery-undoes-confirmed-changes.md) |
| A drain or a removal is confirmed only once it is journaled. | `control.departure_waits_for_journal` | `sim`: `RecoveryUndoesNoConfirmedDrainOrRemoval` | [recovery-undoes-confirmed-changes](bugs/recovery-undoes-confirmed-changes.md) |
| A recovery revives no credential. | `control.recovery_keeps_revoked_names` | `control`: `NoRestartOrRecoveryRevivesAName` | [revocations-need-etcd](../security/bugs/revocations-need-etcd.md) |
| A former etcd gets nothing journaled. | `meta.recovery_seals_holders` | `meta`: `FormerEtcdGetsNothingJournaled` | [metadata-journal](decisions/metadata-journal.md) |
| | `meta.seal_outlives_process` | `meta`: `FormerEtcdGetsNothingJournaledAfterARestart` | [metadata-journal](decisions/metadata-journal.md) |
| A node that has missed a recovery reads no former key. | `meta.recovery_removes_former_identities` | `meta`: `NodeThatHasMissedARecoveryReadsNoFormerKey` | [returning-node-reads-former-keys](bugs/returning-node-reads-former-keys.md) |
| No node uses the keys of an incomplete recovery. | `meta.recovery_is_published_last` | `meta`: `NoNodeUsesTheKeysOfAnInterruptedRecovery` | [metadata-journal](decisions/metadata-journal.md) |
| Revisions grow through a recovery. | `meta.recovery_offsets_revisions` | `meta`: `RevisionsKeepGrowingThroughRecoveries` | [metadata-journal](decisions/metadata-journal.md) |
| A log node that restarts for a recovery proves an absence only if it has its last position. | `log.handover_checks_position` | `sim`: `LogThatIsRolledBackDuringTheRestartProvesNoAbsence` | [metadata-journal](decisions/metadata-journal.md) |
| A plain read is only a hint. | `log.confirm_deletion` | `log`: `ConfirmsDeletionWithExactRead` | [log](../log/decisions/log.md) |
| An administrative change is applied at most once. | `control.claim_change_once` | `control`: `DoesNotApplyARequestThatWaitedInAPausedNode` | [control-plane](../control/decisions/control-plane.md) |
| No change is applied after its command has returned. | `meta.commit_compares_guard` | `sim`: `ResentGrantDoesNotReturnAfterItsRevocation` | [stale-owner-request](../disk/bugs/stale-owner-request.md) |
| After a restart of another node, a removal waits until a server or a fold has verified the copies of unfolded writes. | `control.removal_awaits_unverified_writes` | `sim`: `KeepsAnUnfoldedLargeWrite` | [removal-beside-unfolded-large-writes](../store/bugs/removal-beside-unfolded-large-writes.md) |
| Each removal of a node is checked against all earlier ones. | `control.departures_are_serial` | `control`: `ConcurrentRemovalsSeeEachOther` | [independent-check-version-2](../testing/measurements/independent-check-version-2.md) |
| Only a controller that reaches a majority declares nodes lost. | `control.count_unresponsiveness_with_majority` | `control`: `DeclaresNoNodeLostFromAMinority` | [control-plane](../control/decisions/control-plane.md) |
| A node with a blocked service is down, and lost after `lost_after`. | `control.blocked_service_is_a_failure` | `sim`: `NodeWithABlockedStorePortIsRepaired` | [blocked-services](../control/decisions/blocked-services.md) |
| A node that only the controller cannot reach is not lost. | `control.cut_link_loses_no_node` | `sim`: `NodeThatOnlyTheControllerCannotReachIsNotLost` | [blocked-services](../control/decisions/blocked-services.md) |
| A response to a small probe does not prevent a takeover. | `disk.takeover_checks_services` | `sim`: `TakeoverAfterDroppedLargePacketsNeedsNoController` | [blocked-services](../control/decisions/blocked-services.md) |
| The cluster version waits for an older node that registers after its check. | `control.version_waits_for_late_node` | `control`: `WaitsForAnOlderNodeThatRegistersAfterItsCheck` | [cluster-version](decisions/cluster-version.md) |
| A former controller commits no migration. | `control.migration_is_guarded` | `control`: `FormerControllerCommitsNoMigration` | [cluster-version](decisions/cluster-version.md) |
| A node without the device of its journal counts as missing in a recovery. | `meta.excluded_journal_counts_as_missing` | `sim`: `RecoveryOfEtcdWaitsForJournalsOnLeftOutDevices` | [devices-as-members](../node/decisions/devices-as-members.md) |
