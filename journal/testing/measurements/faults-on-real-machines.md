# Faults on real machines

Date: 2027-01-08. Commit: 07d7e99. Status: recorded.

The simulator has no real TLS, etcd, file system or processor limit, so the system was checked again
on rented virtual machines, from the outside. figures-of-af1c1a6/failures.md has the method and the
current figures. The machines took about 85 core-hours.

## Random faults on nine machines

Each server ran a supervisor with a schedule fixed by a seed: every 14 s one or two nodes or etcd members
were killed or paused for 0.2 to 9 s, had their clock moved, were wiped, rolled back, or kept down beyond
`lost_after` (30 s). Independently, about every half minute, the network was partitioned for 6 to 12 s, or
one or all servers lost power, which drops unsynced writes.

| run | length | result |
|---|---|---|
| 0 | did not start | `varve bench --connect GATEWAY` demanded TLS from the gateway (bug 1). etcd's log was flooded (bug 2). |
| 1 | 130 s, no gateway | Passed: 400,268 writes, 7,329 more unanswered, one power loss of all servers. |
| 2 | stopped at 11 min | **Failed:** reads got `EIO`. The schedule had lost three nodes (below). |
| 3 (A) | 30.5 min | Passed: 5,633,231 writes, 2,423,072 reads, 25,600 restored ranges; a last scrub found nothing. |
| 4 (B) | 30.5 min | Passed, with another seed and the direct path for large writes: 5,646,200 writes, 2,421,007 reads, 38,400 restored ranges. It revealed bug 4. |
| 5 | 7 min | Passed, with the fixes for all five bugs (8% garbage limit): 1,295,982 writes, 558,950 reads. Its schedule drew no power loss. |

**Run 2.** Two nodes were rolled back, and 35 s later, before repair had ended, a third was killed for 45 s and
so declared lost. Blocks whose only copy was on it could not be read. The schedule waited for health `ok`
before a wipe or rollback, but not before a long kill, so it broke its own limit of two lost nodes. Run 3 has
the same seed with that wait added, and a wipe, rollback or long kill in every tenth slot instead of every
twelfth. Making such a read wait instead of fail was considered and left: one node that is lost but not yet removed would
then turn every truly missing block into a hang. Run 2 also expired nothing, because lowering a disk's
retention leaves its first writes at 72 h; later runs start from three minutes and raise it instead.

**A wrong guess.** `under_replicated_partitions` fell from 3,782 to 3,718 in 30 s, and then to zero in another
30 s, which looked like a scrub starving repair. The likelier cause is that a partition counts until all its holders
have synchronized it, and each holder has its own order. It is a poor progress indicator. Nothing was changed.

**Unexplained in run 4.** One disk stalled for 44 s. The highest latencies came while a rolled-back node awaited repair and
up to two others were cut off or paused in turn, so a read probably waited for a reachable copy; that was not confirmed. The last scrub
found nothing corrupt but restored 38 of 3.8 million copies. Collection was sweeping at the time, so these may be garbage that
one node had dropped before another; that was not confirmed either. The [independent check](independent-check.md#the-44-s-stall-and-the-38-restored-copies) examined both later.

**Limits.** Nearly half of the planned wipes, rollbacks and long kills were skipped, because the other faults kept health
from becoming `ok` in time. No etcd member was wiped. For the disks with short retention, only the last
minutes of the log can be checked, though every read was verified as it happened.

## Bugs

1. **The benchmark could not use a gateway of a secured cluster.** It now uses TLS only for a node's address.
2. **etcd logged a warning for every request** under TLS: "ignoring common name in gRPC-gateway proxy
   request". The `Accept` header triggers it, so the client sends none.
3. **A full cluster could not be emptied.** A writer faster than the fold had 66 MiB acknowledged that no longer fitted,
   since the fold's reserve was a tenth of each 256 MiB node. The stream never folded again, so exports of its past states
   timed out, and deleting a disk needs a fold too. Large nodes have the same gap: 4 GiB of reserve against three copies of
   512 MiB per thread. Options: a fixed backlog small enough for the reserve, which slows every small cluster; free
   space in etcd, which makes every event loop read a prefix again whenever nodes cross a level together; or
   free space in each store response, with a ping when idle. The last costs 8 bytes per response and was chosen. The
   backlogs of a node are bounded by half of the free space. That is an estimate, not a reservation.
4. **Frequent collection could starve a fold.** In run 4 one stream's backlog grew to over 300 MB for a minute, with
   "cannot fold: no store node has hash". A fold that outlasts a cycle loses its first objects and is redone, at the same size.
   In the simulator a 16 MiB fold on a slow network never ended in 100 cycles. Now the next fold takes a quarter
   as much, and grows again. Entries inherited from a failed server are still folded in one piece.
5. **Stored bytes exceeded 1.3 times the retained data;** see below.

Bugs 1 to 4 each have a regression test; `bench/soak` is that of 5.

## Soak

Three minutes of retention, 10 MiB/s, sampled every 10 s; ratios are from 240 s on. Device writes are those of a node that is never
killed, log included.

| garbage limit of compaction | cycles per retention | length | mean ratio | highest | device writes |
|---|---|---|---|---|---|
| 10% | 16, polled every 5 s | stopped at 21 min | 1.25 | **1.36** | 24 MB/s |
| 5% | 16, polled every second | stopped at 12 min | 1.19 | **1.30** | 29 MB/s |
| 8% | up to 32 | 30 min | 1.22 | 1.30; 1.29 after ten minutes | 28 MB/s |
| **5%** | **up to 32** | 30 min | 1.18 | 1.25 | 35 MB/s |

Device writes are averaged over the first 20 minutes, or the whole of a shorter run; compaction begins after the first three.
Marked objects alone were about 1.09 times the retained data, and compaction's allowance came on top. The peaks followed kills,
after which a node or the controller missed a cycle. Short cycles therefore run twice as often, which lowered the peak by 0.05; long
ones do not, since a large cluster would then collect most of the time. 8% passed with no margin, so 5% was chosen, at a fifth
more device writes under this load, whose random overwrites leave live blocks in every pack. A first trial with 30 s of retention
reached 1.5 and was not repeated: folds and the persisted uptime each move in steps of 10 s.

## Stalls

No stall exceeded its target in any series, so nothing was tuned. Longest stall in ms:

| series | requests/s | no fault | log and store nodes | owner |
|---|---|---|---|---|
| 1, one round | 50,100 | 20 | 21 to 45 | 591, 599 |
| 2, three rounds | 52,800 | 24 to 29 | 19 to 74 | 547 to 666 |
| 3, one round | 43,700 | 24 | 20 to 25 | 581, 619 |
| 4, one round | 8,000 | 20 | 14 to 18 | 543, 554 |
| 5, three rounds | 43,900 | 24 to 28 | 21 to 32 | 546 to 586 |
| 6, three rounds | 8,000 | 14 to 17 | 13 to 26 | 540 to 593 |
| 7, three rounds, last build | 47,600 | 21 to 25 | 21 to 30 | 541 to 647 |

Series 1 and 2 took the peak from 8 s without a warm-up, in which the backlog absorbs much of the load; later ones fill it first. Even so, 70%
of the peak gave latencies over 100 ms without any fault, which could hide one slow request behind others that complete. The series at 8,000
requests/s rule that out: no request took more than 40 ms unless its owner failed.
