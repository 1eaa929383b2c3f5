# A client's fragment waited in the device queue of compaction

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model measuring 13 machines. While stripes were copied, the write p99 rose from 126 to 921 ms, and writes of 1 MiB took up to 1.7 s.

**Cause.** The pack writer chose its priority and then waited for the device. A later fragment raised the commit's priority, but the writer stayed behind all waiting steps of compaction.

**Fix.** The wait ends when the write priority rises, and the writer requests the device again. With such a patch, that tester measured a p99 of 89 ms. This commit was not measured on those machines.

**Test.** `ClientPutDoesNotWaitInTheDeviceQueueOfCompaction`.

**Cost.** None measured.
