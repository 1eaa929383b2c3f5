# A device that is never left idle

Date: 2027-01-10. Commit: b0c2791d. Status: current.

**Problem.** [The first scheduler](scheduler-and-admission.md) ran one background step at a time, charged it its duration, and then left the clients' share idle.
That duration includes the delay of the event loop, which on small machines exceeds the device's. With every class behind one step, 13 rented nodes wrote a quarter as much
during copying, with idle devices and processors (KI-99). Without any waits they wrote twice as much, but quiet disks' p99 rose from 133 to 210 ms.

## Options

Only the last was built.

| option | |
|---|---|
| Start a step only while no client I/O is in flight | The log's commits are in flight most of the time, although the device has capacity left. |
| Pause while clients' latency exceeds that without background work | It needs idle periods to measure that, an estimate per kind of request, and the log's latencies from another thread. Delaying a fold or a collection does not make it smaller. |
| Follow the lowest client latency of an interval, as CoDel does | A client arrives at any point of a step, so the minimum stays low beside steps of any length. |
| **Bound the bytes in flight, and shrink the bound while reads are slow** | A client's delay is the bytes ahead of it. Idle time between steps lowers its median, but not its p99. |

- **Reads** share a window of 256 KiB to 1 MiB and 32 requests per device, by fair queueing on bytes. It follows the median latency, with a target of 4 ms. Clients that fill the device's queue shrink it too.
  The lower bound keeps a slow event loop from stopping collection. Marking and the repair of fragments needed exceptions from the steps, and repair a minimum rate; those are deleted.
  Repair's bytes count half instead, so it always has 512 KiB in flight, which it formerly had for at most 71% of the time. No rate is guaranteed.
- **Writes** have one writer, which sends 512 KiB at a time, so it takes no permit. Each class may queue bytes in proportion to its weight, in order of arrival.
  A client's object passes a backlog of 1 MiB or more in a commit of its own, at most once before each other commit.

## Measurements

[`bench/sustained_rate`](../../bench/decisions/sustained-rate-on-one-machine.md) at its defaults, while stripes are copied. **There were only two runs each,** and the second pair has the same seed.
The new binary is 3fd505c4, which also has the fold's new upload window.

| | copied, MB/s | writes/s, of about 3,600 | quiet disks' write p50; p99, ms | 1 MiB writes, ms |
|---|---|---|---|---|
| before | 35, 43 | 3,470, 3,450 | 36, 38; 71, 75 | 141 |
| with the window | 70, 68 | 3,360, 3,120 | 47, 44; 88, 88 | 178 |

**Copying is nearly twice as fast, and clients pay while it lasts:** the processors are then three quarters busy, and the two hot disks are bound by latency. Over the whole run, quiet disks' p99 was 85 and 100 ms before, and 103 and 91 after.
On 13 rented machines, with the other changes of that day, 32,000 requests/s were sustained, with a write p99 of 126 ms between cycles and 149 ms during copying. This change's part of that was not measured.

`bench/production --scenarios repair` at 15,000 writes/s on tmpfs, with nearly the same tree and either scheduler, twice each: 220 to 250 MiB were repaired in 3.0 and 2.9 s, and in 2.9 and 2.9 s before.
The write p99 meanwhile was 12 and 12 ms, and 16 and 13 before. Senders reported 32 and 41 MB/s, against 46 and 48, which is unexplained. Repair on a saturated device was not measured.

In the simulator, on a saturated device (`SlowPackWriterTest`):

| senders | before | with shares of the queue |
|---|---|---|
| 100 of folds, 1,000 of compaction: their parts of the bandwidth | 49, 41% | 62, 27% |
| ... the slowest put of a fold | 4.2 s | 0.18 s |
| one client beside 400 others: its slowest put | none ended in 4 s | 38 ms |
| 1,000 clients, 100 of compaction: its part | 0 | 9% |

Those senders have no network delay, which favours one that has just been answered. On the benchmark's unsaturated devices, 2% of the commits passed others,
and 1 MiB writes during copying took 168 instead of 178 ms, which is within the noise.

## Failures

- **Unaligned writes pay, and this is open.** In `bench/production --scenarios unaligned`, with five nodes on one virtual disk, the write p99 is 54, 21 and 21 ms, against 9.7, 8.3 and 7.6 with the former scheduler in nearly the same tree.
  A model blamed the pack writer, but pauses between its pieces left 17.7 and 17.4 ms, against 17.9 and 71 without, and were dropped. The fold's reads of partial blocks, which now come in bursts, are the next suspect.
- **Urgent compaction bypassed the window.** A node is nearly full from about 55%, so on the rented machines it nearly always did. Thousands of small reads then queued ahead of clients' for the
  device's slots, and quiet disks' reads had a p99 of 500 to 800 ms instead of 100. Such reads are now bounded in number. The cause was found by reading, and a test shows it; the benchmark does not (83 ms before and after). The next rental, which had other changes too, gave 90 ms.
- A stalled read first kept its part of the window for 250 ms, where a step had for 25. With 25 ms, a slow device's queue would have no bound. So after 25 ms one more read begins, and if that ends first, the earlier ones leave the window.
- With a gain of a half per window, the window oscillated, and left 1.4% of a device with 2 ms of latency unused. The gain is a quarter.
- The first passing commits starved all others, because a finished one no longer showed that the next had been passed. The passed commit now records that.

## The event loop

Background work gets 150 µs per iteration, so a saturated loop gives it far less than its weight, though it never idles. Slices of the weight's part of the iteration, up to 2.4 ms, were tried and **dropped**.
With 1,024 writes of 4 KiB outstanding on one server thread, on tmpfs, in three alternating runs of 12 s:

| | writes/s | their p99, ms | largest backlog, MB | a quiet disk's p99, ms |
|---|---|---|---|---|
| 150 µs | 86,000, 80,000, 95,000 | 43, 39, 35 | 377, 350, 330 | 17, 16, 14 |
| in proportion | 83,000, 90,000, 89,000 | 32, 26, 29 | 275, 238, 270 | 29, 22, 20 |

The rate is the same, since admission shortens the iterations once the fold lags, and the quiet disk pays.

## Not changed

The store thread takes 13% of the CPU time of `mixed`, and its profile is flat. On the rented machines, halving the fold's commits would save about 0.5% of a node's time, by estimate.
A commit that extends its pack takes two flushes on ext4; only [recycled files](../../disk/decisions/large-writes.md) would avoid one. A store still has one writer and one window for all its devices.
