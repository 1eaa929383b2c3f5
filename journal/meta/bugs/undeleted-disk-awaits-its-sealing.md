# A disk that was undeleted after a confirmed recovery took no client

Date: 2027-01-10. Commit: d56fa9b3. Status: fixed.

**Found by** a model's [independent test](../../testing/measurements/independent-test-of-forced-recovery-and-changed-tests.md) of [the sealing of every disk](forced-recovery-reuses-sequences.md).

**How it showed.** A disk was deleted before a forced recovery, and undeleted after `--confirm`. Its client hung, while the health was `ok` without a warning.

**Cause.** A deleted disk keeps `may_lack_writes`, and only `accept-loss` sealed such a disk. Clearing the mark would let it use sequence numbers again.

**Fix.** After the confirmation, the undeletion seals the disk and clones it under its name. A project's member can undelete, so it finishes no pending clone of a lost stream, whose suffix the administrator chooses.

**Test.** `UndeletionAfterTheConfirmationSealsAndClonesTheDisk`.

**Cost.** The undeleted disk has a new id, and its earlier states are read as `NAME:ID@N`. The steps are separate transactions. If the command is interrupted between them, the disk waits for `accept-loss`, which lists it, and the status has no warning.
