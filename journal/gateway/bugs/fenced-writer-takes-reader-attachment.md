# A fenced writer overwrote a restore through its reader's attachment

Date: 2027-01-09. Commit: aa15983. Status: fixed.

**Found by** a model testing the change that lets a process keep its attachment.

**Symptom.** A forced restore fenced a QEMU, which then got a reading node of the disk. After `disk reconnect`, the guest's write succeeded.

**Cause.** The writer's handshake got the newest suspended attachment, the reader's, which the restore had not fenced.

**Fix.** [The first write chooses the attachment](newer-reader-fails-writer.md). If the last writer's has failed, the writes of all the process's connections that opened since fail too, which also covers a shared disk with several writing connections.

**Test.** `test_fenced_writer_does_not_write_through_a_newer_reader`.

**Cost.** A node that was added to a fenced process, and had not written before the reconnection, is fenced too.
