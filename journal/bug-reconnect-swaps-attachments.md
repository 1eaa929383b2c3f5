# A reconnecting writer got its own fenced attachment

**Found by** a model testing the clients with QEMU.

**Symptom.** A QEMU had an older idle node and a newer writing node of one disk. After `disk reconnect`, every write got `EPERM`.

**Cause.** A process's suspended attachments were handed out oldest first, and its own write had fenced the older one.

**Fix.** The newest goes first. Once that has resumed unfenced, and has written, the process's older ones of an unshared disk are forgotten, so the order of the reconnections does not matter.

**Test.** `test_writer_with_an_older_idle_connection_writes_after_reconnecting`.

**Cost.** The second of such a process's connections returns as a new attachment. No format changed.
