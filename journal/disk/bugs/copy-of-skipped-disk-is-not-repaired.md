# The copy of a skipped disk's entries was never repaired

Date: 2027-01-09. Commit: 61ed002. Status: fixed.

**Found** by a model testing the [skipping of disks](unfoldable-write-stops-its-stream.md).

**Symptom.** `node drain --wait` of a holder did not end. After five nodes had been wiped 20 s apart, the disk could not be opened.

**Cause.** A fold is what restores the redundancy of log entries, and a skipped disk has none.

**Fix.** The owner has the entries in memory. It copies them again when a holder of the copy is down, draining or removed, or has restarted. It checks that at each fold that skips the disk, so about every 30 s at least.

The entries have since [moved to the store](../decisions/fold-frees-the-log.md), which repairs and drains them.

**Test.** `ItsCopyOutlastsTheLossOfEveryLogInTurn`.

**Cost.** Each such fold reads the records of the log nodes and of the copy from etcd, per skipped disk. Each restart of a holder causes a copy, at most one per 15 s. Drains of a holder took 2 to 18 s.
