# A handshake that waits for the cluster escapes its fence

Date: 2027-01-09. Commit: 397fc69. Status: fixed.

**Found** by a model testing 85bf1f0. A QEMU's handshake waited, since the gateway was cut off. QEMU removed a read-only node after the retry timeout had ended, and then overwrote a forced restore.

**Cause.** A handshake that opens a new attachment has no file until the cluster replies, so its group settled without it.

**Fix.** Such a handshake keeps the group unsettled, as it would if it had completed at once.

**Test.** `test_process_whose_handshake_waits_for_the_cluster_keeps_its_fence`.

**Cost.** The group's files last as long as the handshake. Speed was not measured.
