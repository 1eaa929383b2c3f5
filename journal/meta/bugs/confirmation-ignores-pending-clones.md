# A recovery could be confirmed while a sealed disk had no clone

Date: 2027-01-10. Commit: d56fa9b3. Status: fixed.

**Found by** a model's [independent test](../../testing/measurements/independent-test-of-forced-recovery-and-changed-tests.md) of [the sealing of every disk](forced-recovery-reuses-sequences.md).

**How it showed.** `accept-loss` failed on a name that was taken. `recover --confirm` then passed, and the status lost its only warning, although the disk was missing.

**Cause.** The confirmation checked only for disks that were not yet sealed.

**Fix.** It is also refused while any clone is pending.

**Test.** `ConfirmationIsRefusedWhileASealedDiskHasNoClone`.

**Cost.** One more listing in etcd.
