# Safety rules: backup

A row without a rule continues the one above it.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| A manifest is committed only after its packs are in the bucket. | `backup.packs_precede_manifest` | `backup`: `PacksPrecedeTheirManifest` | [bucket-format](decisions/bucket-format.md) |
| A commit counts only if it is the only authentic version of the last key. | `backup.commit_checks_listing` | `backup`: `ADeleteMarkerDoesNotForkTheChain` | [bucket-format](decisions/bucket-format.md) |
| No manifest follows a promotion. | `backup.final_manifest_stops_writer` | `backup`: `APromotionDuringARoundStopsTheWriter` | [bucket-format](decisions/bucket-format.md) |
| A point is a base only while its entry has the same timestamp. | `backup.base_has_same_timestamp` | `backup`: `AReusedSequenceIsNoBase` | [bucket-format](decisions/bucket-format.md) |
| The members of a group are selected and committed together. | `backup.group_is_one_cut` | `backup`: `AGroupAdvancesOnlyAsAWhole` | [bucket-format](decisions/bucket-format.md) |
| A manifest refers only to packs that the last index lists, or to newer ones. | `backup.index_lists_unfinished_packs` | `backup`: `KeepsThePacksOfASlowUpload` | [bucket-format](decisions/bucket-format.md) |
| | `backup.index_clears_deduplication` | `backup`: `DeduplicatesAgainstNoExpiredPack` | [bucket-format](decisions/bucket-format.md) |
| Expiry follows the server's clock. | `backup.expiry_uses_server_time` | `backup`: `AFastHostClockShortensNothing` | [bucket-format](decisions/bucket-format.md) |
| The packs of the newest index stay locked. | `backup.index_renews_locks` | `backup`: `LocksProtectAnIdleDisk` | [bucket-format](decisions/bucket-format.md) |
| Readers try each version of a key. | `backup.tries_each_version` | `backup`: `IgnoresOverwritesAndDeleteMarkers` | [backdated-version](bugs/backdated-version.md) |
| An object is authentic only under its own key name. | `backup.key_depends_on_object_name` | `backup`: `RefusesARenamedObject` | [bucket-format](decisions/bucket-format.md) |
| A disk gets its name only once it is complete. | `backup.only_complete_disk_is_published` | `backup`: `ADamagedPackYieldsNoDisk` | [bucket-format](decisions/bucket-format.md) |
| A standby records a point only after all of its writes. | `backup.tag_follows_complete_point` | `backup`: `RepeatsAnInterruptedUpdate` | [bucket-format](decisions/bucket-format.md) |
| A clone commits its image's layers only while the image's point has them. | `backup.image_base_is_still_committed` | `backup`: `AnImageThatExpiresDuringTheUploadIsNoBase` | [shards-and-clones](decisions/shards-and-clones.md) |
| A standby with an earlier copy of a clone applies the image's layers. | `backup.standby_applies_image_layers` | `backup`: `AStandbyWithAnEarlierCopyAppliesTheImagesLayers` | [shards-and-clones](decisions/shards-and-clones.md) |
| A shard drops a live disk only once another has a newer point. | `backup.moving_disk_keeps_its_point` | `backup`: `ADiskThatChangesItsShardIsInTheBackupThroughout` | [shards-and-clones](decisions/shards-and-clones.md) |
| A round folds the acknowledged writes first, or fails. | `backup.point_has_acknowledged_writes` | `backup`: `ARoundSavesUnfoldedWrites` | [false-successes](bugs/false-successes.md) |
| A repeated restore refuses a disk that has changed. | `backup.restore_refuses_changed_disk` | `backup`: `ARepeatedRestoreRefusesAChangedDiskAndFinishesTheOthers` | [false-successes](bugs/false-successes.md) |
| A sealed disk keeps its point until its successor has one. | `backup.sealed_disk_keeps_its_point` | `backup`: `ASealedDiskKeepsItsPointUntilItsSuccessorHasOne` | [false-successes](bugs/false-successes.md) |
| The manifests of another shard or backup are ignored. | `backup.ignores_foreign_manifests` | `backup`: `IgnoresTheManifestsOfAnotherShardOrBackup` | [copied-manifests](bugs/copied-manifests.md) |
| Expiry also follows the authenticated times. | `backup.expiry_uses_authenticated_time` | `backup`: `AFastServerClockShortensNothing` | [wrong-server-time](bugs/wrong-server-time.md) |
| A longer lock counts as renewed. | `backup.accepts_longer_lock` | `backup`: `ALongerLockCountsAsRenewed` | [longer-lock](bugs/longer-lock.md) |
| A writer saves only the catalog that continues the saved one. | `backup.source_continues_saved_catalog` | `backup`: `RefusesAClusterThatIsDeployedAgain` | [redeployed-source](bugs/redeployed-source.md) |
| | `backup.source_has_recorded_manifest` | `backup`: `RefusesAnOlderSnapshotOfEtcdAtAnyRevision` | [older-snapshot](bugs/older-snapshot-passes-saved-revision.md) |
| A pack that is reported and damaged counts as lost. | `backup.reported_pack_is_saved_again` | `backup`: `SavesThePackAgainThatAVerificationHasFoundDamaged` | [damaged-frame](bugs/damaged-frame.md) |
| An upload ends when another writer commits one of its disks. | `backup.lost_commit_discards_stale_uploads` | `backup`: `ALostCommitDiscardsAnUploadThatTheOtherWriterHasOvertaken` | [two-writers](bugs/two-writers.md) |
| A standby's disk with an unexpected sequence is written again. | `backup.standby_rewrites_changed_disk` | `backup`: `RewritesADiskThatAnotherClientHasChanged` | [tokens-reach-standby](bugs/tokens-reach-standby.md) |
| An update of a standby's disk counts only if the disk has no writes but its own. | `backup.standby_counts_its_writes` | `backup`: `ConcurrentFollowersPublishNoWrongDisk` | [two-followers](bugs/two-followers.md) |
| An interrupted update with unrecorded entries is continued by a whole overwrite. | `backup.standby_overwrites_unknown_writes` | `backup`: `DetectsAnotherWriterDuringAnInterruptedUpdate` | [interrupted-update](bugs/writer-during-interrupted-update.md) |
