# What limited the fold's rate

Date: 2027-01-10. Commit: 7ec40c1f. Status: current.

## Problem

On 13 rented nodes, a fold took 0.95 s between cycles and 3.2 s during copying, and writes fell to a quarter while the processors were a third idle. The device scheduler caused the delays, but the fold amplified them.

## The upload window

The window halved after each put that took over about 300 to 500 ms, down to two puts of 1 MiB. Four concurrent puts halved it four times for one delay.
It is now the measured rate times a target delay of about a second. A lagging fold has four puts of 16 MiB in flight, instead of 8 MiB. The bytes that a put has on the wire are unchanged, at 5 MiB.

The simulator had one-way and device latencies of 5 to 10 ms, four busy disks and 100 quiet ones. These are the MiB/s of the last three periods of 5 s:

| further delay per put | before | after |
|---|---|---|
| none | 130, 122, 128 | 130, 116, 138 |
| 400 ms | 7, 4, 3 | **105, 87, 108** |
| 800 ms | 6, 3, 2 | 7, 5, 10 |

**Puts that take over a second whatever their size still shrink the window.** A target relative to the shortest put would avoid that, but would grow without a bound on a shared slow link, where every put has queued.

The "after" column includes three changes that were not measured by themselves. Payload stripes are published beside the upload, unless a partial write needs one of their blocks.
A fold converts 128 disks at once, instead of 32. It has a client's priority while writes are paced, also beside quiet disks.
Later, and unmeasured too: a disk loads 4,096 partial blocks at once instead of 512, and a fold that starts late is pipelined before it lags.

## The bound on unfolded data

A thread's bound was a sixth of a node's headroom, divided by its threads. By calculation, at 65 of 92 GB the rented nodes had 140 MiB, and so folds of 35 MiB, although their second thread was idle.
Half of the headroom was a margin, which only the reserve of folds needs. The bound is now a sixth of that reserve and a third of the space above it, which still fits as three uncompressed copies.
Threads take what the others do not use, and leave each a quarter of an equal share. That gives those nodes about 400 MiB.

A write that reserves headroom no longer reached the size that starts a fold, so the next such write waited for 10 s. `WritesFailOnceCollectionHasFreedNothing` showed that, and a reservation now starts a fold.

## Blocks that expire together, and map pages

A fifth of the blocks are overwritten before their fold, and are certain to expire with their entries. A put now sorts its blocks by the retention's power of two, and by whether they are overwritten.
Each run of 256 blocks or more gets its own stripes. The look-ups and locators still travel in one put.

With a short retention, each disk writes a layer every few seconds, and merges nearly as often. Reads and merges then fetched the pages that their own node had just written, and each merge's put cost most nodes a sync.
A new layer's hash pages now enter the page cache, up to a sixteenth of it, and scans use cached pages. Merges of up to 256 KiB share one put, for which they wait at most 200 ms.
The first version of that batched nothing once the pages were cached, since a merge then never suspends.

`bench/sustained_rate` ran on 8 cores, with the builds in turn:

| two runs each, at 5,000 requests/s | all changes | without separate stripes | without cached pages and shared puts |
|---|---|---|---|
| MB that collection copied in six cycles | 790, 868 | **969, 975** | 754, 810 |
| objects requested per second | 1,490, 1,350 | 1,370, 1,450 | **2,010, 1,900** |
| mean read in the server, ms | 4.8, 5.4 | 4.7, 5.1 | 5.4, 6.9 |
| flushes per second, other than the log's commits | 790, 810 | 840, 910 | 890, 960 |
| CPU time per request, µs | 713, 723 | 731, 713 | 735, 731 |
| write p99, ms | 430, 1,470 | 550, 650 | 460, 6,440 |

A third run with all changes, on a busier machine and without its controls, had 889 MB, 1,360 objects, 6.5 ms, 900 flushes, 807 µs and 3,360 ms.
So separate stripes save about an eighth of the copies, and cached pages a quarter of the requested objects. The other differences are within the spread between runs.
The client's priority while writes are paced remains unmeasured: an overload of that benchmark is limited by the log's latency, at about 5,100 requests/s with and without it.

**Cost.** A fold writes up to one more stripe per class. A node that only writes can fill its page cache.

## The start of a cycle

A running fold's objects were retained twice, by the cycle and by the fold's commit. The commit now retains only those that were stored since.
One late or failed node leaves most stripes unconfirmed. Their blocks were then read and put as three copies, 128 at a time, and are now put as stripes, 4,096 at a time.
By reading, that could explain a node that completed no fold for 43 s. It was not reproduced, and neither change was timed.

## Not built

| idea | why |
|---|---|
| Upload the next fold's blocks during this fold's commit | With the changes above and the new device scheduler, the rented nodes completed 32,000 requests/s between cycles, with folds of 0.67 s. Space limited them, not the fold. |
| Fewer look-ups and locator messages | By calculation, a put of 4,096 blocks adds 0.16 sends to the 5.4 of a request. |
| Less computation per folded byte | The workers and the upload thread have [6.4% of `mixed`](../../bench/measurements/profile-of-mixed.md). A write of 1 MiB took 7.1 ms in one run, of which LZ4 has 12% and no other function over 6%. |

## The p99 of unaligned writes

[It doubled](../../bench/measurements/figures-of-467b8f8a.md) against c9a4ca6 (KI-139). A model tried four variants on a loaded machine, where the regression did not show, so they decide nothing.

| build | write p99 per run, ms |
|---|---|
| a05eeecb | 25, 21 |
| 7133c3b8 | 12, 12, 23, 11, 14 |
| ... with one load of partial blocks at a time | 13, 20 |
| ... without compressing unaligned writes | 14, 21 |
| ... without pairs | 37, 15 |
| ... without `find_overwritten_blocks` and the pipelining of late folds | 10, 20 |
