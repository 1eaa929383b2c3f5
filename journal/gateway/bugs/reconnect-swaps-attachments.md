# A reconnecting writer got its own fenced attachment

Date: 2027-01-09. Commit: bec31f6. Status: fixed.

**Found by** a model testing the clients with QEMU.

**Symptom.** A QEMU had an older idle node and a newer writing node of one disk. After `disk reconnect`, every write got `EPERM`.

**Cause.** A process's suspended attachments were handed out oldest first, and its own write had fenced the older one.

**Fix.** Handing out the newest first only [moved the bug](newer-reader-fails-writer.md). The connection that writes first now gets the attachment of the process's last writer.

**Test.** `test_writer_with_an_older_idle_connection_writes_after_reconnecting`.

**Cost.** That of the later fix.
