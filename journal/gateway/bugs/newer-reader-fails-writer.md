# A newer reading node failed its process after a reconnection

Date: 2027-01-09. Commit: aa15983. Status: fixed.

**Found by** a model testing the change that lets a process keep its attachment.

**Symptom.** A QEMU had a writing node and a newer reading node of one disk. After `disk reconnect`, the reader got `EPERM`; after another, the writer did, until QEMU exited.

**Cause.** The newest suspended attachment went to the first handshake. The writer got the reader's, and its write fenced its own former one. No order is right, since the handshakes are identical.

**Fix.** The choice moves to the first write. Of several suspended attachments of one process and disk, the gateway keeps the last writer's. Every connection opens a new attachment, which fences
nobody while it only reads, and the first to write exchanges it for the kept one. That one is never again given to a handshake, since an idle reader may return at any later time.

**Rejected.** One attachment for all connections needs one sequence of request numbers across their replay buffers. Handing out the oldest first lets a migration's source write on an attachment that is newer than the destination's.

**Tests.** `test_writer_and_reader_of_one_process_reconnect_in_any_order`, `test_late_reader_does_not_take_the_attachment_of_the_writer`, `test_shared_disk_has_two_writers_of_one_process_after_reconnecting`.

**Cost.** That first write waits for a resumption, and every attachment's first write for a rewrite of its file, which has three more fields. If such a process closes the disk without having written since its reconnection,
the kept attachment lasts until it writes or exits: a restore needs `--force`, and a fence still applies to it. Speed was not measured.

**Revised.** Never giving the kept attachment to a handshake caused [three](closed-disk-keeps-attachment.md) [further](two-connections-need-etcd.md) [bugs](../../security/bugs/restored-grant-stays-refused.md).
The first handshake [now resumes it](new-node-takes-writer-attachment.md), and the cost of a close without a write remains only while a connection is missing.
