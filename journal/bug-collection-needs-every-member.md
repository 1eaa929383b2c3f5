# Frequent faults can fill a cluster with garbage (open)

**Found by** `bench/scheduled_fault_run local --seed 890598802`, which a model ran on commit 3ef620d at a load average of about 125. It is the first such failure on one machine.

**How it shows.** All eight loads got `ENOSPC` after about 570 s, with 5.1 GB stored, of which 1.2 GB remained after collection. Five cycles in a row took 65 to 138 s.
Once the loads had ended, one took 11 s and freed 1.6 GB, 1.0 of them in stripes. The histories and the scrub passed.

**Cause.** A stripe is listed, retired and dropped only while all its members respond, and a group spans most of seven nodes. The schedule leaves all nodes up for 45% of the time from 80 to 580 s.
If a return takes 3 s, that is 24%, in intervals with a median of 3 s. The overload made each step slower still: requests to the nodes timed out after 3 s.

| cycle ended after | what it waited for | freed in stripes |
|---|---|---|
| 65 s | a restart of all nodes, and three elections | 15 MB |
| 95 s | five of seven collectors gave up on a node that was down; three had sampled at most one stripe | 21 MB |
| 138 s | seven elections; in its last 80 s, three collectors dropped six stripes | 232 MB |
| 134 s | about 110 s of marking, over two elections; one node swept; then a node was down, and no collector sampled a stripe | none |
| 99 s | it ended early, after the first `ENOSPC` | 300 MB |

A summary omits the bytes that were reported to a former controller, so the third showed 64 MB. Used stripes were a lesser cause: 20% of those sampled in that cycle.
`remaining_repair_bytes` reached 7 GB because it estimates traffic: every source of each missing fragment, at a default size until one is restored. Collection does not read it.

**Not fixed.** Retiring at only some members might be safe, since a put needs all of them. But the listing, the rules for rollbacks and handoffs, and the treatment of leftover fragments all assume every member.
That needs a model first, and was not attempted: a mistake would lose live blocks to save space. Restarting the collectors that gave up was rejected from the logs: at the others' yield, it adds about 50 MB in the second cycle and nothing in the fourth.
[Interrupted mark tasks](bug-interrupted-mark-tasks-ran-last.md) now run first, which is not expected to suffice. The seed was not run again.

**Test.** `DeadStripeIsDroppedWhileNodesAreDownInTurn`, expected to fail: three cycles end while one node after the other is down for 8 s, and drop no fragment. The first cycle after the faults drops them all.

**`plant_wrong_restore`** also failed in that run, as a consequence. Its load had ended about 100 s before expiry was stopped, so with a retention of 40 s its whole log had expired.
The checker restores only logged entries, and so had none for any of the four loads that keep no history. It is right that such a run fails.
