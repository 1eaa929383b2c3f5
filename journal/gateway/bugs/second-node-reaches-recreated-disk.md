# A second node wrote to a new disk of the same name

Date: 2027-01-09. Commit: 7e24946. Status: fixed.

**Found by** a model testing the gateway with QEMU processes that have two nodes of one disk.

**Symptom.** A QEMU with a reader and a writer lost its connections, and the disk was deleted and created again. The reader got `EIO`, but the writer overwrote another VM's block. Without a new disk, the write hung.

**Cause.** The first handshake took the only attachment that was kept, so the second had no record and opened the disk by name.

**Fix.** While a process has a resumed attachment, its further connections open that disk's id. If the disk is gone, the handshake succeeds and the requests fail. The other suspended attachments stay, one for each
missing connection, so a reader that closes does not end the record.

**Tests.** `test_no_connection_of_a_process_reaches_a_recreated_disk`.

**Cost.** A process that had several connections to the deleted disk must close as many before it can open the new one.
