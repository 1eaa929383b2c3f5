# A guest that migrated after a resize never learned its size

Date: 2027-01-10. Commit: c9a4ca6. Status: open.

**Found by** a model testing hypervisors.

**Symptom.** `disk reconnect` succeeded on the destination, without an interrupt.

**Cause.** The destination's QEMU reads the new size at its start, so the gateway took it as announced.

**Fix.** The first attempt, to announce at every `disk reconnect`, did not help: QEMU 7.2 raises no interrupt for a size that it already has. It stays for other hypervisors. The source's gateway now fetches and announces the size when the migration sets its dirty log.

**Tests.** `test_guest_learns_a_new_size_before_it_migrates_and_at_each_reconnect`. The finder's script with stock QEMU passes. A model testing this fix showed that the bug remains if the VM is paused, or its gateway is down, when it migrates: `test_paused_guest_learns_a_new_size_after_its_migration` is expected to fail. Left to try: give the destination the size that the source was told, until `disk reconnect`.

**Cost.** A migration begins with one resumption, for which it waits at most 5 s. If that fails, or the source's gateway is down or has no channel to QEMU, the guest keeps its former size until its next reset or resize.
