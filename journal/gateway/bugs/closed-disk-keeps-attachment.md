# A cleanly unplugged disk kept its attachment

Date: 2027-01-09. Commit: 7e24946. Status: fixed.

**Found by** a model testing the gateway with QEMU processes that have two nodes of one disk.

**Symptom.** A QEMU had once reconnected with two nodes. After any later reconnection without a write, an unplugged disk needed `--force`, and once another VM had written, that QEMU could never write to it again.

**Cause.** The kept attachment was resumed only by a write, for good, and a close ended only the connection's own attachment.

**Fix.** Now [the first handshake resumes the writer's attachment](new-node-takes-writer-attachment.md), and it is closed with the process's last connection. A connection that never returns keeps it until the next write or the process's exit, since that may be the writer.

**Tests.** `test_process_that_closes_its_connections_without_writing_is_detached`.

**Cost.** None measured.
