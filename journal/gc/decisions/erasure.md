# Erasing purged data

Date: 2027-01-10. Commit: 0857327a. Status: current.

**Problem.** After a purge and any number of cycles, a disk's plaintext stayed in four places: the stale frames of recycled log files, packs and stripes with too little garbage to be compacted,
the objects that a mark filter matched by chance, and torn writes at the end of packs.

**Decision.** `cluster gc --erase` runs ordinary cycles, which each node makes exact on request. The coordinator and its records are unchanged, and all state of an erasure is volatile.

1. Each log node stops recycling its present files, and deletes them as folds free them. This comes first, since a fold can still put blocks of the purged disk.
2. Each store node keeps the marks of the next cycle in sorted arrays too. After its sweep it deletes what only the filters had kept, and it answers the collectors of stripes from the arrays.
3. The collectors examine every block, and compact each stripe that has a dead one.
4. Each node rewrites every pack that has a deleted record or no footer.

The command repeats a cycle if any node cannot show that its part was exact, as after a restart, or if the table has changed. It waits for repair, which would copy garbage to a node that has already deleted it.

**Stripes in use.** A put that deduplicates against a stripe keeps it through the cycle, and under load some stripe is always in use. So a node remembers the stripes that it had to keep, and the next cycle
examines only those. They are on a drop list by then, so no put can use them again. A stripe younger than a minute joins a list only in its second cycle, which spares the stripes of running puts.

| option | verdict |
|---|---|
| Repeat cycles with independent filters | Rejected. Each leaves about 1% of the garbage, so 10 G dead blocks need ten cycles, and none proves that it was the last. |
| Exact marks for all partitions at once | They take 8 bytes per record, against 1.25 in the filters. A node with more than 32 M records therefore erases up to eight ranges of partitions in turn. |
| Sweep from the file of saved marks | Rejected. The collectors of stripes ask for marks in random order. |
| Ignore the stripes that are newer than the erasure | Rejected. Their ids have the writer's time, so the result would depend on clocks. |
| Overwrite files before deleting them | Rejected. A flash device or a copy-on-write file system keeps the old blocks anyway. The documentation names `fstrim`. |

**Scrubs.** At first, a scrub between the sweeps of two owners copied dead records back, with a mark that kept them through the cycle. A node now closes its `ScrubGate` from the request to the end of the exact cycle.
The weekly scrub waits there, for at most its interval, since an erasure can be abandoned. `cluster scrub` does not wait: it forces the gate, which makes the cycle inexact, and the next one waits for the scrub.
Repeating the cycle after any scrub's copy was rejected, because under load a scrub also copies the puts in flight, for days. The exact sweep now precedes the check of duplicate locators, which could copy a false positive in the same way.

**Folds.** While old log files remain, the command runs the expiry pass of a cycle every 5 s, which folds every stream. It used to wait for `max_fold_delay`.

**Limits.** A mark has 52 bits within its partition, so a dead block survives with a probability of the partition's live records divided by 2^52.
The index keeps the hashes of erased blocks until its runs are merged.

**Tests.** `ErasureTest`, `ErasureScrubTest`, `ErasureRulesTest`, `ReplacesItsFilesOnceTheirBatchesAreFolded` and `test_purge_and_erasure_leave_no_data_on_any_node`.
