# Older nodes applied changes wrongly during the upgrade

Date: 2027-01-09. Commit: 52412f0. Status: fixed.

**Found by** a model testing the operator's tools, and one reading the changelog.

**How it showed.** During the upgrade from 0.1.0, `image delete` was permanent although it said that `undelete` reverts it. A shortened retention dropped
history early, and a change without `--force` could miss a writer.

**Cause.** A node of 0.1.0 can be the change's coordinator or the disk's owner, and has the former behaviour.

**Fix.** The command refuses those changes while the cluster version is 1. It learns the version from the hello, or from the status of a node that sends none.

**Open.** A binary of 0.1.0 that is paused between its check of the version and its registration can [register afterwards](../../meta/decisions/cluster-version.md). No fix exists in a later release. After the pause that binary reads only `nodes/<id>`, and then writes it
with a comparison of the revision that it has just read. So only that key's value can stop it: a record that is removed, or that does not parse. The key of a running node must hold a valid record, and
an unused id can be any of 2^32, so no release can write such a value for each.

**Tests.** `RefusesOnlyWhatAnOlderNodeWouldApplyWrongly`, and `OlderBinaryThatWasPausedAfterItsCheckCannotRegister`, expected to fail, in `tests/control`.

**Cost.** Those changes wait for the end of the upgrade, or need `--force`.

**Closed by [cluster version 3](../../meta/decisions/cluster-version-3.md).** Nodes of 0.1.0 and 0.2.0 are stopped before the upgrade, so the restrictions and their test are deleted. A late process of de1f7e8 is refused by its peers:
`PeerWithoutTheRequiredVersionIsRefusedInBothDirections`.
