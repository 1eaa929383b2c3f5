# The usage lost the requests between a disk's last sample and its removal

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the HTTP API.

**Symptom.** A tenant wrote and read 50 MiB on a disk with a retention of 5 s, deleted it, and was charged one request.

**Cause.** The ledger kept only a row's last sample, and the removal of the record took none.

**Fix.** The owner copies the counters of writes into the record. The transaction that removes the record leaves them under `removed_disks/`, which the ledger treats as one more sample.
A sample can be applied twice, so the key is deleted after the ledger's commit, and the row after that.

**Tests.** `RequestsAfterTheLastSampleOfARemovedDiskAreCountedOnce`, `LaterProjectOfTheSameNameIsNotChargedForARemovedDisk`.

**Cost.** One key per removed disk for up to five minutes, from cluster version 4 on. The writes of every upload are now counted, not only those that a sample saw.
