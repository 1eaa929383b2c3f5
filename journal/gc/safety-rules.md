# Safety rules: garbage collection

The linked entry says what happens without the rule. A row without a rule continues the one above it.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| Publishing a root requires the epoch under which its work began. | `gc.publish_requires_epoch` | `gc`: `AFoldThatAWholeCycleOvertakesPutsItsObjectsAgain` | [garbage-collection](decisions/garbage-collection.md) |
| | `disk.fold_requires_gc_epoch` | `disk`: `FoldThatLosesTheRaceWithCollectionPutsItsBlocksAgain` | [disk-server](../disk/decisions/disk-server.md) |
| | `disk.create_requires_gc_epoch` | `disk`: `CloneThatLosesTheRaceWithCollectionStartsOver` | [disk-server](../disk/decisions/disk-server.md) |
| Long work pins its source, or marks what it refers to. | `disk.pins_are_roots` | `disk`: `PinnedExportSurvivesThePurgeOfItsDisk` | [independent-check](../testing/measurements/independent-check.md) |
| | `disk.replay_marks_blocks` | `disk`: `ReplayWhosePinIsDroppedRefersToNoCollectedBlock` | [disk-server](../disk/decisions/disk-server.md) |
| | `disk.replay_fences_attachments` | `disk`: `FencesTheWritersOfItsTarget` | [destructive-commands](../control/decisions/destructive-commands.md) |
| | `disk.replay_is_contiguous` | `disk`: `StopsIfAClientWritesBetweenItsSteps` | [destructive-commands](../control/decisions/destructive-commands.md) |
| Blocks that only the log refers to are marked. | `disk.mark_references_of_live_streams` | `disk`: `CycleHasLiveStreamsMarkTheirReferences` | [large-writes](../disk/decisions/large-writes.md) |
| | `disk.mark_references_of_fenced_streams` | `disk`: `CycleMarksTheReferencesOfFencedStreams` | [large-writes](../disk/decisions/large-writes.md) |
| | `disk.reference_needs_current_epoch` | `disk`: `PutThatOverlapsTheStartOfACycleIsLoggedInFull` | [large-writes](../disk/decisions/large-writes.md) |
| | `disk.fold_marks_references` | `disk`: `FoldThatPrecedesTheMarkingMarksItsReferences` | [large-writes](../disk/decisions/large-writes.md) |
| Requests carry the epoch, and a node marks what is put or probed. | `store.requests_carry_epoch` | `store_cluster`: `RequestsCarryEpoch` | [store-placement-and-repair](../store/decisions/store-placement-and-repair.md) |
| | `store.mark_on_put_and_probe` | `store`: `MarksEveryPutAndProbeAfterLearningOfTheEpoch` | [store-packs-and-index](../store/decisions/store-packs-and-index.md) |
| | `store.relocation_keeps_mark` | `store`: `KeepsMarksThroughCompaction` | [store-packs-and-index](../store/decisions/store-packs-and-index.md) |
| | `store.newer_epoch_ends_cycle` | `store`: `EndsACycleAtANewerEpoch` | [store-packs-and-index](../store/decisions/store-packs-and-index.md) |
| The mark of a put or probe survives a restart, or the node sweeps nothing in that epoch. | `store.save_marks_before_replying` | `store`: `SavesTheMarkOfAnOldObjectBeforeReplying` | [resumable-collection](decisions/resumable-collection.md) |
| | `store.restart_marks_new_locations` | `store`: `KeepsTheNewObjectsOfAnEarlierProcess` | [resumable-collection](decisions/resumable-collection.md) |
| | `store.lost_marks_mark_all` | `store`: `SweepsNothingInAnEpochWhosePutMarksAreDamaged` | [resumable-collection](decisions/resumable-collection.md) |
| | `store.unsaved_marks_remove_file` | `store`: `RemovesTheFileIfAFullDeviceCannotSaveAMark` | [resumable-collection](decisions/resumable-collection.md) |
| | `store.marks_end_at_damage` | `store`: `DiscardsTheEndMarkersThatFollowDamagedMarks` | [stale mark frames](bugs/stale-mark-frames.md) |
| A rollback of such marks is detected before the sweep. | `store.start_compares_recorded_offsets` | `gc`: `RecordedOffsetRevealsTheLossOfARecentMark` | [durable-offsets](../store/decisions/durable-offsets.md) |
| | `store.restart_detects_lost_marks` | `gc`: `EtcdRevealsTheLossOfAnOlderMark` | [resumable-collection](decisions/resumable-collection.md) |
| An unreadable object suspends the cycle. | `gc.abort_on_unreadable_object` | `gc`: `AnyUnreadableObjectAbortsTheWalk` | [garbage-collection](decisions/garbage-collection.md) |
| A node sweeps only if it has every mark and end marker. | `store.sweep_requires_end_markers` | `store`: `SweepsOnlyWithEveryEndMarker` | [store-packs-and-index](../store/decisions/store-packs-and-index.md) |
| | `gc.end_marker_follows_all_marks` | `gc`: `WithholdsTheEndMarkerAfterALostBatch` | [garbage-collection](decisions/garbage-collection.md) |
| | `store.restart_ends_running_tasks` | `store`: `RefusesTheEndMarkerOfATaskThatBeganBeforeARestart` | [resumable-collection](decisions/resumable-collection.md) |
| | `store.failed_write_ends_marks` | `store`: `SavesNoEndMarkerAfterAFailedWrite` | [stripes-measurements](../store/measurements/stripes-measurements.md) |
| A coordinator knows every restored layer that a finished task has found. | `gc.findings_precede_end_markers` | `gc`: `AreSavedBeforeTheEndMarkers` | [resumable-collection](decisions/resumable-collection.md) |
| | `gc.read_work_at_own_revision` | `gc`: `AreNotLostByAStaleRead` | [resumable-collection](decisions/resumable-collection.md) |
| Condemning is atomic with checking the mark, and the object is then absent. | `store.mark_deleted_atomically` | `store`: `ChecksMarksAtomicallyWithDeletion` | [store-packs-and-index](../store/decisions/store-packs-and-index.md) |
| | `store.deleted_is_absent` | `store`: `TreatsObjectsMarkedDeletedAsAbsent` | [store-packs-and-index](../store/decisions/store-packs-and-index.md) |
| A fragment with a hole never counts as present. | `store.hole_follows_saved_deletion` | `store`: `SavesADeletionBeforePunchingItsHole` | [compaction](../store/decisions/compaction.md) |
| | `store.recovery_excludes_holes` | `store`: `FindsHolesInAPackWhoseSavedStateIsLost` | [compaction](../store/decisions/compaction.md) |
| | `store.hole_follows_new_token` | `store`: `NoHoleCountsAsAFragmentAfterAnyRollbackOfAnyDirectories` | [revived holes](../store/bugs/rollback-revives-holes.md) |
| A pack is deleted only after its survivors are durable. | `store.delete_pack_after_copies_are_durable` | `store`: `DeletesAPackOnlyAfterItsSurvivorsAreDurable` | [store-packs-and-index](../store/decisions/store-packs-and-index.md) |
| A disk whose missing pages are skipped keeps the blocks of all its layers. | `gc.damaged_disk_keeps_all_layers` | `gc`: `CheckpointKeepsTheBlocksOfAMissingChunk` | [missing-page](bugs/missing-page-stops-collection.md) |
| A write does not fail for space that collection is about to free. | `store.write_awaits_collection` | `sim`: `WritesWaitForCollection` | [enospc-before-collection](bugs/enospc-before-collection.md) |
| An erasure deletes by exact marks only if it has seen all marks of the cycle. | `gc.exact_marks_cover_whole_cycle` | `gc`: `ErasureThatBeginsDuringACycleDeletesNoLiveObject` | [erasure](decisions/erasure.md) |
| An erasure succeeds only if no node has started during it. | `gc.erasure_spans_no_start` | `gc`: `IsRepeatedIfANodeStartsAfterTheCycles` | [erasure spans a start](bugs/erasure-spans-a-start.md) |
| The batches of a compaction fit the free space. | `stripe.batches_fit_free_space` | `store_cluster`: `CompactionOfStripesLeavesTheReserves` | [batches](bugs/batches-exceed-free-space.md) |
| Faults do not keep a cycle on its old marks. | `gc.disturbed_cycle_has_a_timeout` | `gc`: `RestartsOfACollectorDoNotDelayTheNextCycle` | [stripes-keep-old-marks](bugs/stripes-keep-old-marks.md) |
