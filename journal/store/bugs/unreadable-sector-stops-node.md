# One unreadable sector failed every scrub and every start

Date: 2027-01-09. Commit: a6d178c. Status: fixed.

**Found by** a model testing the store on btrfs, whose checksums turn a changed bit into `EIO`.

**Symptom.** With the sector in a pack without a footer, every scrub failed at health `ok`, and the node exited at each start. So it did with the sector in the pack table.

**Cause.** Only the read of a record told a lost sector from an unreadable device. The scan of a pack, and the loads of the table, the manifest and the identity, returned the error.

**Fix.** All of them, and the opening of a pack, use that rule: a failure between two successful reads of the same device is a loss. The scan substitutes zeros for such
a sector and reports damage, also in the last extent, where zeros would pass for a torn write. If the identity is the unreadable file, other files show that the device works.

**Test.** `UnreadableFileTest`, with the simulator's new unreadable pages.

**Cost.** A window that fails is read again in pieces of 4 KiB.
