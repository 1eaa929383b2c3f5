# One tenant's labels gave other tenants `EIO`, and aborted a node

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the HTTP API.

**How it showed.** With 300 disks of 13 KB of labels, a takeover failed up to 250 disks, also those of another project. A release aborted the node, and a restore of all failed with 400.

**Cause.** The batchers counted operations but not bytes, so about 120 records exceeded etcd's 1.5 MiB. etcd's refusal then went to every member of the batch.

**Fix.** `TransactionBudget` counts both, for the commit batcher, handovers, intents and the import of a recovery. The remaining batchers only delete keys, or write values of a fixed size.
A refused batch is sent again member by member, so an etcd with a lower limit fails only a record that exceeds it alone. A refused release or handover is repeated instead of aborting.

**Tests.** `LargeRecordTest`, and `BatcherFailsOnlyTheTransactionsThatExceedTheLimitOfEtcdAlone`. No test has a single record above the limit in a release or a handover.

**Cost.** A batch has at most 768 KiB, or about 55 records of the maximum size.
