# The sustained rate on one machine

Date: 2027-01-10. Commit: a800ac1a. Status: current.

**Problem.** On 13 rented machines, writes fell to a quarter while stripes were copied, with a third of the processors idle. On one machine, 13 nodes
saturate the processors before they wait for anything, so no change could be judged there.

| way to make nodes wait | |
|---|---|
| netem, dm-delay, null_blk | not in this kernel |
| a blkio limit | not tried for this: a token bucket adds no latency below its rate, and the rented devices were far below theirs |
| a loop device on an ordinary FUSE file | not tried: every byte would be copied twice more |
| **a loop device on a FUSE file with passthrough, whose `fsync` sleeps** | chosen; data takes no detour. With 3 ms, a synchronous overwrite takes 3.4 ms and an append 7.4 ms. |

`bench/sustained_rate` on 8 processors, with the binary of a05eeecb; one run each. A pair is between cycles, and during copying.

| requests/s offered, flush | writes/s | write p99, ms | quiet disks' p99, ms | a fold, ms | processors idle |
|---|---|---|---|---|---|
| 3,000, 3 ms | 2,190, 2,200 | 53, 122 | 29, 52 | 404, 1,042 | 39, 32% |
| 5,000, 6 ms | 3,720, 3,450 | 853, 1,094 | 79, 75 | 653, 1,470 | 49, 34% |
| 7,000, 10 ms | 3,180, 3,050 | over 20 s | 156, 152 | 1,279, 2,254 | 43, 34% |

**It shows the slower folds and the higher latency, but not the fall to a quarter.** The scale is too small: a thread's backlog stays under 40 MB, so admission never paces.
It also has no network delay, and its device serves nothing during a flush, which overstates the cost of syncs.

**What limited it instead** were its two hot disks, which may each have 1 MiB unacknowledged. A model first took their queues for an effect of collection.
At 8,000 requests/s and 3 ms, a control with 4 MiB per disk and 12 MiB per stream lowered the write p99 from 4,129 to 227 ms, and that of quiet disks from 62 to 46 ms (one run each).
