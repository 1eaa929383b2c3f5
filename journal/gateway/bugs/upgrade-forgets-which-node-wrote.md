# After an upgrade, a reconnection failed a writer that had an older node

Date: 2027-01-09. Commit: 7e24946. Status: fixed.

**Found by** a model testing the gateway with QEMU processes that have two nodes of one disk.

**Symptom.** A QEMU with an older idle node and a newer writing one was idle from the gateway's upgrade until `disk reconnect`. Every later write got `EPERM`.

**Cause.** The older release's replay buffer does not say whether its client has written, so the gateway kept the oldest attachment, which the process's own write had fenced.

**Fix.** An attachment counts as written when its owner reports a request number above zero at a resumption.

**Tests.** `test_writer_is_recognized_although_its_file_records_no_write`.

**Cost.** None.
