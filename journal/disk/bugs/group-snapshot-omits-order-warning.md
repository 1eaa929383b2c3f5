# A group snapshot of a past time dropped the warning of unordered writes

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing groups.

**Symptom.** A restored group had a write without an earlier one, and no command had warned.

**Cause.** The snapshot discarded the cut's `may_be_unordered`. The order of such writes is unknowable, and the guarantee wrongly covered every snapshot.

**Fix.** `SnapshotRecord` keeps the flag. The creation and each restore of several disks warn, and the guarantee names snapshots of the current state.

**Tests.** `GroupSnapshotOfATimeWithUnorderedWritesSaysSoAtEachRestore`.

**Cost.** One optional field in the record and in the API.
