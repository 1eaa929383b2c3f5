# A window for busy readers

Date: 2027-01-10. Commit: 496586e. Status: current.

**Problem.** Beside a disk that read as fast as it could, a quiet disk's median read took [up to 6 ms](../../bench/measurements/read-scenarios.md#a-quiet-reader-beside-a-busy-one) instead of 0.8.
The target is a p99 within twice the p99 alone. A read queues in four places: the owner's event loop, the connection to the holder, the holder's loop, and the device. None of them can reorder its work.

| option | verdict |
|---|---|
| a priority for quiet reads in all four | Not built. It needs a second connection per pair of loops, and the device's queue would still need a limit. |
| a window that adapts to the quiet disk's latency | Not built. The latency alone varied by five times on this machine, which would have throttled tenants for nothing. |
| **a fixed window at the owner, while a quiet disk reads** | Built. One limit bounds all four queues. |

## The design

- **A reader is busy** once its large or concurrent fetches have exceeded 16 MiB/s by 4 MiB. A lone small read is free, so a database at depth 1 stays quiet at any rate.
- **Busy readers share 512 KiB** in round-robin order, for a second after a quiet reader's last fetch. A small read counts as 16 KiB, and a large read or a read-ahead segment is cut into slices of at most 256 KiB.
- **A slice leaves the window after 5 ms.** Otherwise two reads of a lost block would stop every busy disk. It also guarantees them 100 MiB/s on slow devices.
- **A quiet read beside busy ones starts its round of heartbeats at once.** The [schedule](../../log/decisions/confirming-reads.md) times rounds for the average read, which is then a queued one, so the quiet read would pay for its round after its data.

[An earlier attempt](../../store/decisions/reading-stripes.md#tried-and-not-kept-a-fair-queue) had twice this window, and showed no gain in the p99 on a busy machine. The median is far steadier there.

## Measurements

`bench/isolation --erasure-coding --seconds 3`, with disks of 256 MiB and caches of 32 MiB, on eight cores of a VM whose host was overloaded and whose device others used.
The first two rows of each tenant alternated, and the second also has [the direct read of located blocks](../../store/decisions/direct-fetches.md). The last two alternated with each other later.
An asterisk marks a run with over 9 s of steal time. Alone, the quiet disk had a p50 of 0.76 and 0.73 ms, and a p99 of 4.5 and 2.9.

| tenant | variant | quiet p50, ms | quiet p99, ms | tenant, MiB/s |
|---|---|---|---|---|
| 4 KiB at depth 128 | no window | 3.0, 2.1, 3.0 | 8.2, 11.4, 8.8 | 148, 209, 153 |
| | 512 KiB | 1.8, 1.8, 7.7* | 12.4, 5.8, 58* | 197, 199, 49* |
| | **512 KiB, early round** | 2.1, 4.4* | 68, 15* | 113, 83* |
| | 256 KiB, early round | 2.6, 1.7 | 9.2, 8.3 | 88, 94 |
| 1 MiB at depth 16 | no window | 3.1, 3.3 | 22, 12 | 929, 868 |
| | 512 KiB | 2.2, 2.0, 1.7 | 20, 11, 8.5 | 662, 633, 470 |
| | **512 KiB, early round** | 1.9, 1.7 | 7.5, 8.5 | 659, 637 |
| | 256 KiB, early round | 1.5, 1.4 | 7.1, 217 | 467, 640 |
| sequential | no window | 4.3, 4.5, 3.8 | 17, 16, 14 | 605, 741, 735 |
| | 512 KiB | 2.1, 2.1, 1.8 | 7.0, 8.6, 8.7 | 612, 449, 765 |
| | **512 KiB, early round** | 1.6, 1.7 | 5.5, 13 | 488, 552 |
| | 256 KiB, early round | 1.6, 1.5 | 9.3, 14 | 362, 459 |

The window takes a third to a half off the median, and costs a tenant with large reads about a quarter of its rate. Half the window gains little more, and costs another fifth.
The early round gains about 0.3 ms beside large reads, and shows no gain beside small ones. **The target for the p99 is not shown to be met:** it is two to three times the p99 alone, and both follow the machine's other load.

## Limits

- The window is per server thread. Busy readers on other threads fill the same devices, and are limited only while their threads have quiet disks too, as they do in a fleet.
- A reply of 1 MiB is still encrypted and sent in one step, which takes about 0.4 ms.
- Small reads of cached blocks leave the window at once, so only the loop's iteration bounds them.
