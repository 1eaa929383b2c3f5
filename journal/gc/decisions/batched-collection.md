# Fewer reads, messages and pauses per cycle

Date: 2027-01-10. Commit: 4ead6564. Status: current.

**Problem.** With the [budget](garbage-budget.md), 13 machines at 32,000 requests/s still took 38 to 49 s per cycle, and their devices filled with garbage. To copy 5 MB/s, a node made 8,800 more device reads and 40 more etcd requests per second.
After each sweep it also rewrote packs at 30 MB/s. The garbage of a cycle is proportional to its duration, so time is space here.

| cause, by reading and counting | change |
|---|---|
| A whole fragment was read for a few survivors. | Ranges are read, and verified by the blocks' hashes. After a mismatch the whole fragment is read, so that its holder finds the damage. |
| Each old locator cost an index page on three owners: about 6,000 reads per second and node. | An owner with a large index queues up to 512 K keys, and drops them in order. Look-ups within four pages of each other share a read. |
| Each victim asked every node for marks in three rounds. Eight were in flight. | Look-ups that arrive during one are combined, and take two rounds. 64 victims are in flight, within 32 MiB. |
| Each batch of 4,096 survivors had two verdicts per drop list, each 2 commits and 11 reads of etcd. | While space is plentiful, a verdict waits for 256 stripes or a quarter of the headroom. |
| Marking took 7 s for 10 M references, in 32 serial tasks per node with about three walks each. | Tasks have 64 K marks or more, and 32 walks run at once, with the former bound on their memory. |
| History was expired for the estimate, and again for the cycle. | Once. |
| Five seconds passed between cycles while space ran out. | One. |
| A sweep started a compaction of packs while dead stripes still counted as live, so a nearly full node rewrote packs with 5% of garbage. | It waits for the first drop, or for the cleanup's delay. |
| Holes were punched one pack at a time, with two syncs each. | Four at a time. |

None changes what may be dropped. A queued locator has the same conditions as before, which are checked when it is dropped.

## Results

**The changes were not measured singly,** and each row is one run, since the machine was shared.

| 13 nodes on 8 cores | a cycle |
|---|---|
| `bench/sustained_rate`, with the budget and the range reads | 10.8, 14.3 s |
| + batched look-ups and verdicts | 8.6, 13.1, 13.3 s |
| + larger tasks and one expiry | 9.3 to 10.6 s |
| + the new device scheduler, which is the main gain | 3.3 to 4.3 s |
| tmpfs, 187 MB/s, with that scheduler: without and with all but the range reads | 1.5 to 2.2 s; 1.5 to 2.3 s |

So **one machine shows no gain** from batching: it has no round trips, and an index of 10 MB. Thirteen machines do. Both columns are one run at 32,000 requests/s, and the second also has other changes of the fold and the log.

| | with the first budget | with these changes, and a budget also on full nodes |
|---|---|---|
| a cycle | 38 to 49 s | 11 to 14 s |
| ... marking of 12 M references; one node's stripes | 7 to 9 s; 19 to 25 s | 3.3 to 4.5 s; 3.8 to 5.4 s |
| copied per node and cycle | 220 to 310 MB | 17 to 41 MB |
| stored | full, at 70 to 77 GB | level at 67 GB |

At 42,000 requests/s the processors are saturated, and two cycles took 90 and 69 s, with 16 to 17 s of marking.
Those runs had three rounds, 32 victims, and a quarter of the concurrent screenings. The present values were not measured.

**A failure.** Deriving the size of a task from the marks, with at least four tasks per worker, failed `GcRestartTest`, whose tasks take seconds. The least size is a constant again.

**Not kept: longer slices.** A saturated loop gives marking and sweeps one slice of 150 µs per iteration, which may explain the cycles at 42,000 requests/s. A slice of a quarter of the last iteration, up to 1 ms,
gained nothing on five overloaded nodes that shared four cores: cycles took 2.9 to 7.0 s against 2.9 to 5.0 s, in two alternating runs each. Those store loops were only an eighth busy, so the guess remains untested.

## What remains

- The queue gains nothing beyond 130 M records per node, where its keys are too far apart, so dense nodes still pay a read per old locator. The next sweep could drop those for free, by a set of dropped stripes.
  That needs a record of the stripes whose locators were put since the verdict's epoch began, because put marks end with their epoch.
- A restart discards the queue. The next sweep checks those duplicates, at a higher cost.
- A victim's manifests are read twice, and two of them three times.

**Tests.** `SurvivorReaderTest`, `LocatorDropQueueTest` and `LivenessBatcherTest`.
