# Safety rules: grants, tokens and projects

The linked entry says what happens without the rule.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| A revocation succeeds only if every server has confirmed it. | `control.revocation_needs_every_server` | `control`: `DoesNotSucceedWhileAServerIsPaused` | [grant-revocation](decisions/grant-revocation.md) |
| Those servers are listed at or after the revocation's revision. | `control.revocation_lists_current_servers` | `control`: `ReachesAServerThatHasJustJoined` | [grant-revocation](decisions/grant-revocation.md) |
| A server confirms only once its connections have ended. | `control.revocation_awaits_connections` | `control`: `WaitsForASlowConnection` | [grant-revocation](decisions/grant-revocation.md) |
| A read of a grant that a revocation overtakes counts as refused. | `control.revocation_covers_running_reads` | `control`: `CoversAHandshakeThatHasReadTheGrant` | [grant-revocation](decisions/grant-revocation.md) |
| A token is checked by a read that is never stale. | `api.token_reads_are_current` | `api`: `RevokedTokenIsRefusedWithinASecondDespiteStaleReads` | [projects](decisions/projects-and-quotas.md) |
| A request's credential is checked again once its JSON body has arrived. | `api.credential_is_checked_after_the_body` | `api`: `TokenThatIsRevokedBeforeItsBodyArrivesIssuesNoOther` | [independent test](../testing/measurements/independent-test-of-the-api-and-recovery.md) |
| A quota counts the reservations of earlier changes. | `disk.quota_counts_reservations` | `api`: `ConcurrentCreationsOnAllNodesFillTheQuotaExactly` | [projects](decisions/projects-and-quotas.md) |
| A project's deletion fails if a creation has begun since its check. | `disk.project_deletion_excludes_creations` | `api`: `DeletedProjectLeavesNoDiskBehind` | [projects](decisions/projects-and-quotas.md) |
| The record of an API operation fixes the ids of its changes. | `api.record_fixes_change_ids` | `api`: `ResumedOperationAppliesNoStepAgain` | [http-api](../control/decisions/http-api.md) |
| Deleted disks and images lower the share of the history quota. | `disk.deleted_disks_lower_the_share` | `api`: `DeletingAFloodedDiskFreesNoQuota` | [history-quota](decisions/history-quota.md) |
| An allowance is at most what the disk has stored. | `disk.allowance_is_at_most_stored_bytes` | `api`: `NewDiskOrCloneGetsNoAllowance` | [new-disks-yield-allowances](bugs/new-disks-yield-allowances.md) |
| A restored disk gets one allowance per retention. | `disk.one_allowance_per_retention` | `api`: `RestoredDiskGetsOneAllowanceOfItsSize` | [history-quota](decisions/history-quota.md) |
| The count of reads continues from the value with which an epoch began. | `control.usage_follows_epochs` | `api`: `ReadsAreCountedOnceAcrossATakeoverAndAMove` | [usage](../control/decisions/usage.md) |
