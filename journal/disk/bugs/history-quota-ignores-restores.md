# Restores in place retained any amount of data, which no quota counted

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the HTTP API.

**Symptom.** A tenant restored its disk to each earlier content once per retention. With a quota of 48 MiB, 160 MiB were read back at `history_bytes=0`.

**Cause.** The quota counted retained writes and snapshots. A restore entry retains a whole state after its source has expired. Each restore beyond the quota also gave a new allowance.

**Fix.** The disk's record lists its restored states. From the expiry of its source until that of its restore, each counts like a snapshot, so an undo of a few writes counts only those.
Beyond 32 entries, restores to one state are merged, or else neighbors into their sum. No restore gives an allowance while such states and snapshots alone exceed the quota.

Adding the replaced state to the entry's totals was rejected: it changes the history's format, and counts the whole disk for a full retention after every restore.

**Tests.** `StatesThatOnlyRestoresRetainCount`, `RetainedStatesBeyondTheQuotaEndTheAllowances`, `BoundsTheBlocksThatOnlyRestoresRetainWithABoundedRecord`.

**Cost.** Up to about 1.3 KiB in a disk's record. A restore reads the entries between its source and the previous checkpoint; not measured. Restores by an earlier release are not counted.
