# Windows that follow the measured delay

Date: 2027-01-10. Commit: 3ff248bc. Status: current.

## Problem

A fixed bound on bytes in flight is a queue of seconds on a slow link or device, and too small for a fast one with a long round trip.
A stream's [unacknowledged writes](../bugs/quiet-disk-waits-on-saturated-devices.md) and the [reads of recovered payloads](../../log/bugs/recovered-payloads-flood-connections.md) had such bounds.

## Decision

After each transfer, `AdaptiveWindow` scales the bytes that were in flight by the ratio of the target latency to the measured one. The target is the latency without a queue, plus a permitted queue delay.
A late transfer shrinks the window only in proportion to its size, so a pause at a low load changes little. If the latency stays high at the smallest window, it counts as the path's own, and the window opens again.

| | queue delay | smallest; first; largest window |
|---|---|---|
| a stream's writes | 80 ms, which the reserve can double | 128 KiB; 512 KiB; 4 MiB, the former bound |
| a thread's reads of recovered payloads | 25 ms | 128 KiB; 256 KiB; 16 MiB |

A rate times a fixed delay was not built: it closes for good once the round trip exceeds that delay. A minimum over a sliding period was not built either, since a standing queue would raise it in each period.

## What was tried

The first column is `QuietDiskWaitsAtMostHalfASecondOnASlowDevice`. The others are five real devices of 6 MiB/s under three times their capacity, one run each.

| variant | simulator: slowest quiet write, ms | real: its median, s | its longest stall, s | busy disks, MiB/s |
|---|---|---|---|---|
| fixed 4 MiB, at c9a4ca6 | over 500 | 2.4, 3.0 | 9.7, 11.3 | 5 |
| 150 ms | 561 | 0.44 | 1.4 | 6.4 |
| 80 ms, and no moves between saturated devices | 570 to 1,150 | 0.16 | 2.6 | 5.8 |
| ... and the first latency counts only if little was in flight | 1,900 to 2,400 | | | |
| **... and one small write per disk passes** | under 500 in 20 seeds | 0.13 | 0.6 | 7.1 |

The last row also has that hour's changes to the fold and the device scheduler. Two guesses were wrong. The first transfer of a burst seemed a fair measure of the path, but it included its own 900 KiB, which kept the window three times too large.
And a smaller window seemed always better for a quiet disk. But busy disks then fill the reserve too, and in the fair queue a disk gets only 16 KiB before it waits for one large write of every other disk.
So a disk with nothing in flight may add one write of up to 8 KiB, within the former bound.
