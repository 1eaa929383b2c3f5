# Without etcd, a QEMU with two nodes hung after a reconnection

**Found by** a model testing the gateway with QEMU processes that have two nodes of one disk.

**Symptom.** With three etcd members down, the first write after `disk reconnect` was still pending after 25 s.

**Cause.** Each connection of such a process opened a new attachment, which needs etcd.

**Fix.** Now [the first handshake resumes the writer's attachment](bug-new-node-takes-writer-attachment.md), and a further one resumes a newer reader's.

**Still open.** A further connection needs a new attachment, and waits for etcd, if it returns after the process has written, or if its own was older than the writer's or had written to a disk that is not shared. The first write closes the
suspended attachments, since a reader that was removed while it had no connection would otherwise count as missing until the process exits.

**Tests.** `test_two_connections_of_one_process_return_without_etcd`. Expected to fail: `test_reader_returns_without_etcd_after_its_process_has_written`.

**Cost.** None measured.
