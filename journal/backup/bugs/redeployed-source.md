# Deploying a lost site again emptied its backup and its standby

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the backup.

**How it showed.** The directory of `cluster init` was deployed to empty hosts while `backup run` still ran elsewhere. The first round removed every point, the standby deleted its disks, and `restore` succeeded with no disk.

**Cause.** The writer recognized its source by the cluster id, which is in `cluster.toml` and outlasts all data.

**Fix.** From cluster version 4, etcd has a random catalog id, which a recovery keeps. Each header records it and the revision. A writer ends at a lower revision, and at another id unless the cluster has one of the saved disks, deleted ones included. A node that is shown a later revision than its own replaces the id, so the refusal outlasts the growth of the revision.

The comparison of revisions was later [replaced](older-snapshot-passes-saved-revision.md).

**Test.** `SourceIdentityTest`, `test_cluster_that_is_deployed_again_replaces_no_point`, `test_salvaged_snapshot_of_etcd_replaces_no_point`.

**Cost.** One etcd key, read in each round.

**A model testing the fix** found that it looked only at its own shard. The purge of that shard's last disk ended a backup that had no id yet, and a shard without a point saved the empty cluster's projects. The evidence now covers all shards and, without a saved id, any disk or audit record that is older than the last manifest (`ContinuesAfterThePurgeOfAllDisksBeforeAnIdIsSaved`, `AShardWithoutAPointRefusesAClusterThatIsDeployedAgain`).
