# Overdue writes pass the fair queue

Date: 2027-01-10. Commit: 695715d3. Status: current.

## Problem

At 15,000 requests/s on five nodes that share one device, disks of `mixed` stalled for 12 to 15 s. The first guess was that writes which use the reserve fill the bound on bytes in flight, and so starve the queue.
**That guess was wrong:** the stall is as long with an idle log and a slow fold, and enforcing that bound alone leaves it unchanged.

**The cause is the fair queue itself.** It gives each disk the same bytes per second. After a write of 1 MiB, a disk's next write waits until every other waiting disk has written 1 MiB too.
Once the capacity falls below the demand of the 196 cold disks of a thread, all of them wait, and that is 200 MiB at about 20 MB/s. de1f7e8 has the same queue.

## Decision

- **A write that has waited for 0.5 s is overdue.** The oldest one goes next, and its cost must then be admitted in the normal order before another may pass. So overdue writes get at most half of the bytes.
  Its disk's tag falls back to the virtual time, so no debt outlasts the overload.
- **Among equal tags, small writes go first.** All disks that have been idle share one tag, so a quiet disk's write used to wait behind their large ones.
- **The reserve ends at twice the bound on bytes in flight.** It could put 32 MiB into the log ahead of a quiet disk. Its use also raises the queue's bound, so it cannot starve the queue.

## In the simulator

One server has the disks and write sizes of a thread of `mixed-heavy`: 65 MB/s of incompressible writes in an open loop, for 30 s. Four more disks write 4 KiB five times per second.
The five nodes share a device that transfers bytes in their order of arrival. Each cell is one run, with the longest stall of any disk, and the quiet disks' p99, in seconds.

| variant | device of 200 MiB/s | 100 MiB/s | 50 MiB/s | fast device, folds of 20 MiB/s |
|---|---|---|---|---|
| before | 1.1; 0.06 | 18.5; 0.27 | 18.3; 2.6 | 15.5; 0.81 |
| **all three** | 0.7; 0.06 | 5.2; 0.27 | 4.2; 0.84 | 2.7; 0.003 |
| ... but the reserve ends at the bound itself | 0.6; 0.06 | 4.0; 0.18 | 3.1; 1.2 | 2.7; 0.003 |
| ... but a large write in the normal order lets several overdue ones pass | 0.6; 0.06 | 3.9; 1.7 | 3.1; 1.0 | 2.1; 0.46 |

Each part by itself was measured with one quiet disk of 20 writes/s, which is about its fair share:

| variant | 200 MiB/s | 100 MiB/s | 50 MiB/s | folds of 20 MiB/s | 48 busy disks at 100 MiB/s |
|---|---|---|---|---|---|
| before | 1.3; 0.06 | 17.9; 1.5 | 17.1; 1.5 | 16.1; 0.89 | 0.6; 0.90 |
| only the bound on the reserve, at 4 MiB | 0.7; 0.06 | 17.7; 2.3 | 15.7; 1.3 | 16.1; 0.89 | 0.5; 0.38 |
| only overdue writes | 0.7; 0.06 | 5.1; 2.1 | 3.6; 1.4 | 3.4; 1.2 | 0.6; 0.90 |
| both | 0.6; 0.06 | 3.5; 2.9 | 3.2; 1.2 | 3.4; 1.2 | 0.5; 0.38 |
| both, and writes below 64 KiB first | 0.5; 0.07 | 3.2; 0.91 | 3.5; 0.60 | 2.4; 0.55 | 0.5; 0.21 |

The strict bound is better here, but was rejected. It counts uncompressed bytes, so it nearly halves the log's window for real data, and the window limits the throughput once a batch takes 60 ms.
A share of 3/4 or 7/8 for overdue writes, or a delay of 0.25 s, changed the stalls by less than their noise. Ordering by the finish tag raised them to 7 s.

## On real processes

`bench/production --erasure-coding --scenarios mixed-heavy` ran on 32-core VMs, which lost up to a third of their time to their hosts. The first two rows alternated. The third ran later, on another VM.

| build | longest stall, s | writes/s, of 10,500 offered | steal time, µs per request |
|---|---|---|---|
| de1f7e8 | 23.6, 30.4, 22.6 | 8,007, 7,002, 6,944 | 653, 743, 565 |
| with the strict bound | 15.0, 2.7, 10.9 | 5,278, 8,380, 5,538 | 1,015, 359, 1,000 |
| **as built** | 1.4, 0.6, 6.0 | 10,141, 10,607, 4,136 | 20, 0, 1,473 |

The steal time differs too much to compare the throughput, or the two bounds. The logs of the stalls of 15.0 and 10.9 s were not kept.
On six busy cores of another machine, with 4 MiB of filled data per disk, the strict bound gave a longest stall of 2.9 s at 15,000 requests/s. The commit before gave 7.3 s there at 5,000, under other load.

## What is left

- An open loop that offers more than the capacity still queues in the client, for up to 20 s at the p99. No admission rule can remove that.
- **A quiet disk's p99 does not stay within twice its p99 alone if the log's device is saturated.** It waits for the 4 to 8 MiB in flight. A bound of 1 MiB about halved its p99, but raised that of the cold disks from 74 to 740 ms at 200 MiB/s.
- **The log makes no progress if its frames take over a second** (KI-88). Members then refuse appends, the writer rolls its segment, and resends its batches, which the members write again. With 8 MiB/s for all five nodes, the stream rolled 80 times in 40 s,
  and acknowledged next to nothing. At 16 MiB/s it recovered after 11 s. The load was 48 disks with writes of 32 KiB, as in `SaturatedDeviceTest`, with the default bound on bytes in flight.
  The roll count is measured, and the mechanism is by reading. A member that answered a resent batch from its queue would probably end this.
- The stall of 3 s in one `mixed` run (KI-80) was not reproduced, so it is unknown whether it had this cause.

## Tried and not kept: a window for large writes

The puts of large writes shared a window while a quiet disk wrote. `bench/isolation --tenants large --seconds 4` ran three times per row, alternately, on a quiet VM. Alone, the quiet disk had a p50 of 0.8 to 1.3 ms.

| window | quiet p50, ms | quiet p99, ms | tenant, MiB/s |
|---|---|---|---|
| **none** | 2.4, 2.3, 2.1 | 9.6, 11.8, 12.0 | 634, 641, 730 |
| 8 MiB | 2.1, 2.5, 2.1 | 11.5, 14.2, 12.8 | 716, 676, 739 |
| 4 MiB | 2.3, 2.4, 1.8 | 14.8, 9.1, 7.3 | 671, 484, 581 |
| 2 MiB | 1.9, 2.0, 5.3 | 11.5, 13.3, 21.2 | 376, 430, 373 |

It costs the tenant up to 45%, and gains nothing beyond the noise.
