# A running VM's disk was deleted or restored without `--force`

Date: 2027-01-09. Commit: 1f59eef. Status: fixed.

**Found by** a model testing history commands, for a gateway that is down. The case after a takeover was a documented limit.

**Symptom.** Once a writer's connection had been gone for 3 s, `disk delete` and `disk restore --in-place` succeeded, and the VM's next write failed. A takeover forgot
a writer without a gateway at once.

**Cause.** Only the owner's memory knew who had disconnected. So a new owner could not tell a stopped VM from a running one, and waited 3 s for a resumption.

**Fix.** A head lists every writer that is neither fenced nor detached; one without a gateway has the request number 0. The disk's record lists
[later detachments](disconnected-writers-fence-shared-disk.md). The commands need `--force` while a writer remains, also on an unowned disk.
A client without a gateway detaches by closing its connection, but not when the server closes it, since QEMU then reconnects. A gateway whose client ends with
pending writes, or during a failover, resumes the attachment in order to detach it.

**Rejected.** A longer wait, which only moves the limit.

**Tests.** `DeletionNeedsForceUnderAWriterWhoseGatewayIsDown`, `DeletionNeedsForceUnderADirectWriterWhoseOwnerIsPaused`, `DeletionNeedsNoForceAfterADisconnectAndAChangeOfOwner`.

**Cost.** The commands also need `--force` for a writer that is gone without a recorded detachment, until a newer writer or a restore fences it: after its hypervisor
crashed, after a move or takeover closed its direct connection, if its owner failed within an etcd commit of the disconnect, and if a gateway's writer disconnected from an older release that
still owned the disk at the upgrade. Other writers of older releases count as detached while they have no connection.
An unforced deletion of an unowned disk reads its head.
