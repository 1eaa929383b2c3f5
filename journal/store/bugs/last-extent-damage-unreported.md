# Bit rot in a pack's last extent passed for a torn write

Date: 2027-01-09. Commit: 6b0446a. Status: fixed.

**Found by** a model testing the core with real processes.

**Symptom.** A node was refilled, bits flipped in its last extent, and it restarted. It reported nothing, and from health `ok` two wiped nodes lost those blocks.

**Cause.** Recovery discards damaged records of the last extent, which a crash can tear. The write mark revealed only a damaged last record, and the peers compare only their recent puts, which a repair's objects are not.

**Fix.** The [pack list](missing-pack-unreported.md) is saved with every new write mark, so it has each pack's synced length. Damage below that length is a loss.

Rejected: ending the pack at the first damaged record, which discards intact copies; and comparing with the mark in etcd, since a crash before that comparison would forget the damage.

**Test.** `LostPackTest.DamageInsideTheLastExtentIsNoTornWrite`.

**Cost.** Two syncs per publication of a write mark: every 10 s, and after each step of a repair. Not measured.
