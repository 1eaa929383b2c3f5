# Without etcd, a QEMU with two nodes hung after a reconnection

Date: 2027-01-09. Commit: 7e24946. Status: fixed.

**Found by** a model testing the gateway with QEMU processes that have two nodes of one disk.

**Symptom.** With three etcd members down, the first write after `disk reconnect` was still pending after 25 s.

**Cause.** Each connection of such a process opened a new attachment, which needs etcd.

**Fix.** Now [the first handshake resumes the writer's attachment](new-node-takes-writer-attachment.md), and a further one resumes a newer reader's.

A reader that returns after the process has written does so too, since [no write closes its attachment](late-node-escapes-fence.md) any more.

**Still open.** A connection whose attachment is older than the writer's, on a disk that is not shared, needs a new one and waits for etcd. Its own is fenced, and an owner resumes no fenced attachment.

**Tests.** `test_two_connections_of_one_process_return_without_etcd`, `test_reader_returns_without_etcd_after_its_process_has_written`. Expected to fail: `test_reader_that_its_process_has_fenced_returns_without_etcd`.
They time the second connection alone. The first took 7 to 10 s in a secured cluster that had just lost etcd, so the former limit of 5 s for both could not be met.

**Cost.** None measured.

**Fixed** by [attachments](../decisions/attachments.md). Every connection joins by the disk's id. Test: `ClientReturnsWithoutEtcd`.
