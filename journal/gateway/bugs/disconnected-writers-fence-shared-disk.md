# Disconnected clients of a shared disk fenced a running VM

Date: 2027-01-09. Commit: 1f59eef. Status: fixed.

**Found by** a model testing the gateway.

**Symptom.** Short clients wrote to a `--shared` disk and disconnected cleanly, and the disk moved now and then. After 1,100 of them the one long-lived client got `EPERM`.

**Cause.** A detachment changed only the owner's memory. The next owner rebuilt the writers from the head and the log, so each that had detached since the last fold
counted toward the 1,024 for good.

**Fix.** The owner adds each writer's detachment to the disk's record, and drops it once a head omits the attachment. A handover and a release carry the list. A new owner
applies it while it recovers the log. Each element has the last request number, so it does not apply to an attachment that was resumed and wrote again.

**Rejected.** A fold at each detachment: it takes much longer than a commit, and a handover would need the list anyway. A log entry: it would take a sequence number.

**Test.** `DisconnectedWritersOfASharedDiskFenceNobodyAfterChangesOfOwner`.

**Cost.** One optional field, and one etcd commit per disconnect of a writer. Above 16 elements the record is written once a second, and the owner folds. A detachment is
lost if the owner fails before the commit; that writer then counts like one that crashed. [More than 256](many-disconnects-leave-writers.md) were lost too at first. Speed was not measured.
