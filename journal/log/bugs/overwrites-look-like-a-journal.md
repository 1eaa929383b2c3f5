# A client that overwrites its last write is taken for a journal

Date: 2027-01-10. Commit: aa872a3. Status: fixed.

**Symptom.** Beside 30% reads, the write p99 was about 20 ms instead of 10.

**Probable cause.** The scenarios with reads use the `production` workload, in which a fifth of the writes repeat their disk's previous range. `WriteClassifier` counted each repetition as an append to a journal,
and one append in nine writes is enough. So busy disks waited for no tick. At 2,760 writes/s, five nodes sent 2,520 to 2,570 batches and made 6,850 to 7,030 commits per second, on what is one device in the benchmark.

**Fix.** A repetition counts only at the tail of a journal, which a write that extends its predecessor establishes. A database that rewrites its last page is recognized one commit later than before.

Ticks also start at one write per period instead of two. They merge few batches at that rate, but a log node syncs the batches of three streams together. The period halves above 40 writes, down to 0.7 ms.

**Effect.** The scenario with the symptom has a [write p99 of 6.8 ms](../../bench/measurements/figures-of-63d0095.md) at 6c92919, which closes KI-63. `mixed` ran once with each commit on a quiet 32-core VM. The later one also defers confirmations.

| `mixed` | µs per request: nodes; gateways | write p50, p99 in ms | per request: sends, wake-ups of nodes, flushes |
|---|---|---|---|
| before | 661; 174 | 1.8, 7.7 | 7.7, 4.0, 1.2 |
| 0857327 | 672; 188 | 3.5, 10.0 | 6.6, 3.4, 0.5 |

**The counts fell, but the CPU time did not, and the latency rose.** The guess had been a fifth of the nodes' time. At two writes per period and stream, ticks merge few batches.
With `min_entries_per_period` at 4, this load would not tick, and that of the symptom still would. [A later series](../../bench/measurements/figures-of-63d0095.md#when-ticks-start) compared both values on `mixed`, and kept 1.

**Tests.** `TakesRandomWritesThatAreOverwrittenForAsynchronous`, `TickScheduleTest`.
