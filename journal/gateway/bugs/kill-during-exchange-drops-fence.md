# A gateway kill during the first write let a second writer overwrite a restore

Date: 2027-01-09. Commit: 7e24946. Status: fixed.

**Found by** a model testing the gateway with QEMU processes that have two nodes of one disk.

**Symptom.** A forced restore fenced two writing nodes of a shared disk, and both reconnected. The gateway was killed during the first write. That write failed, but the other node's was applied.

**Cause.** Only the killed gateway knew that the attachment was being resumed, so the next did not record its failure.

**Fix.** Now [the first handshake resumes the writer's attachment](new-node-takes-writer-attachment.md) and finds the fence before any write. The file records that no write has been accepted since, and until one is,
another connection's first write waits for the holder's resumption and shares its failure. The second writer of a shared disk also resumes its own attachment, since it may return only after a later restore.

**Tests.** `test_fence_outlasts_a_gateway_that_is_killed_during_the_first_write`, `test_late_second_writer_of_a_shared_disk_keeps_its_fence`.

**Cost.** None measured.
