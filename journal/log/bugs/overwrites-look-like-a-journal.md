# A client that overwrites its last write is taken for a journal

Date: 2027-01-10. Commit: aa872a3. Status: fixed.

**Symptom.** Beside 30% reads, the write p99 was about 20 ms instead of 10. The reads were suspected, but they were not the cause.

**Cause.** The scenarios with reads use the `production` workload, in which a fifth of the writes repeat their disk's previous range. `WriteClassifier` counted each repetition as an append to a journal,
and one append in nine writes is enough. So busy disks waited for no tick. At 2,760 writes/s, five nodes sent 2,520 to 2,570 batches and made 6,850 to 7,030 commits per second, on what is one device in the benchmark.

**Fix.** A repetition counts only at the tail of a journal, which a write that extends its predecessor establishes. A database that rewrites its last page is recognized one commit later than before.

Ticks also start at one write per period instead of two. They merge few batches at that rate, but a log node syncs the batches of three streams together. The period halves above 40 writes, down to 0.7 ms.

**Cost.** Those writes now wait for a tick, which adds 1.4 ms to their median where the device is fast.

**Tests.** `TakesRandomWritesThatAreOverwrittenForAsynchronous`, `TickScheduleTest`.
