# An owner's failure during a detachment left a writer without an attachment

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the Cinder driver.

**Symptom.** After an evacuation during which the owner was killed, every `disk attach` failed with "has a client that has written to it", and no attachment was left to detach.

**Cause.** The owner committed the detachment to etcd, and only then logged that of its writers.

**Fix.** The same transaction adds the attachment to the record's `ended_attachment_ids`, and every later owner ends its writers. The next detachment drops the ids whose writers have durably ended.
Logging first was rejected: if the commit then failed, the writer's resent requests would be applied twice.

**Tests.** `OwnerThatFailsAtTheCommitOfADetachmentLeavesNoWriter`.

**Cost.** About 10 bytes in the record. A disk that is already in that state needs `disk attach --force` once.
