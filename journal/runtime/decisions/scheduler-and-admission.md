# One scheduler, one admission controller

Date: 2027-01-08. Commit: bdef327. Status: current.

**Problem.** Fold data was throttled four times in series, scrubs, compaction and repair each paused by a constant of their own, and
priority had four encodings. Nothing had a guaranteed share. A neighbour's unaligned writes raised a quiet disk's p99 to 309 ms.

## The schedulers

The device's part is superseded by [a window of reads](work-conserving-device.md).

| option for the device | |
|---|---|
| kernel I/O priorities | [rejected earlier](../../store/decisions/store-put-path.md): reads starve the idle class |
| a cost model in bytes and operations, with a rate per device | needs a calibration, which a virtual disk invalidates within minutes |
| a duty cycle per class | a client can queue behind one step of every class |
| **fair queueing by measured time, one step at a time** | chosen; only this one was built |

The log writes from another loop and must never wait, so clients are a class that is never dispatched: its share is left idle while they
are active. A step is charged its real duration, so background work slows as the device's queue grows. A step excludes others for at most
25 ms, which keeps a stall from being multiplied, and a step that waits for another from deadlocking. A loop grants one slice of 150 µs per
iteration, from the same queue.

Passing the priority implicitly, with each coroutine, was rejected: commits, fetches and connections serve several callers at once.

## The fold

One window, which follows the duration of puts, replaces the pacing of slices, their sizing by rate and two rules for their depth. The store
client's windows per node and the 20 ms group commit remain. Slices grew from 256 to 2,048 blocks.

| µs per write, production benchmark at 20,000/s on tmpfs; single runs on a busy host | store | upload | pack writes | workers | sum |
|---|---|---|---|---|---|
| af1c1a6 | 13.1 | 8.5 | 7.1 | 6.1 | 34.8 |
| with the [faster TLS](../measurements/tls-cost.md) and the device scheduler | 12.7 | 7.0 | 3.9 | 6.2 | 29.8 |
| large slices | 8.4 | 4.3 | 1.3 | 6.0 | 20.0 |
| LZ4 moved [before the log](../../log/decisions/acknowledgement-path.md), on a host with twice the load | 10.5 | 4.8 | 2.5 | 2.7 | 20.5 |

All but the last piece of a commit now goes through io_uring's workers, whose time is mixed with the log's, so the pack writes fell by less than their column shows.
I had expected the heads and chunks of quiet disks to matter: no history function reached 0.1 µs per write. What remains is three copies of the
bytes, each gathered, encrypted, sent, decrypted, checksummed and copied into an extent, and SHA-256 at 1 µs.

Timing every resumption of a coroutine found a cause of the unaligned neighbour's stalls. The fold loaded all partial blocks of a disk, and then copied
and patched them without yielding: 6 ms on average per slice, and up to 109 ms. It now works in steps; the longest that remain, about 5 ms, occur in all code alike while the heap grows.

## Admission

- A disk within 8 MiB/s passes the queue, into a reserve of a sixteenth of the backlog. While the queue is not empty, only its own progress refills that
  reserve. Otherwise thousands of quiet disks could starve it.
- A first design had a small window for the whole stream. On a slow network that would cap the node, so the bound is per disk.
- Beside quiet disks, a lagging fold keeps to its share of the devices, and admission slows those who cause the lag.

`bench/isolation --seconds 4` on a quiet 32-core VM, ext4, five nodes on one virtual disk, TLS, both disks on one server thread:

| quiet disk's p99 in ms, three alternating runs | alone | unaligned | 1 MiB × QD16 | 8 MiB, limited to 32 MiB/s |
|---|---|---|---|---|
| af1c1a6 | 3.1, 2.7, 3.5 | 8.1, 9.7, 8.8 | 6.9, 7.2, 7.4 | 61, 50, 56 |
| the controller, with periodic batches and multiplexing | 2.2, 3.8, 3.6 | 8.1, 8.2, 7.3 | 9.6, 8.6, 9.6 | 8.1, 8.1, 8.6 |

That is 2.3 to 2.7 times the median alone, where the aim was 2, and beside large writes it is worse than before, at 14% more throughput. Runs this short
did not reproduce the 309 ms. Three changes followed: the fold's conversion in steps, its reads within its share and off the server thread, and at most 2 MiB of large
writes in flight per disk beside quiet ones. A second comparison also includes other commits, among them moves without a fold:

| quiet disk's p99 in ms | alone | unaligned | 1 MiB × QD16 | 8 MiB, limited |
|---|---|---|---|---|
| before them | 3.9, 4.0, 4.1 | 8.5, 8.7, 9.7 | 9.5, 9.6, 9.7 | 7.6, 10.6, 8.0 |
| with them; the last run had steal time | 3.5, 3.8, 4.2 | 8.5, 40, 35 | 39, 47, 34 | 7.8, 7.8, 17 |

**No gain in p99 was shown.** Beside large writes the median fell from 3.4 to 2.4 ms, and the tenant from 437 to 257 MiB/s. On a busy host, the
balancer was seen to move the *quiet* disk, since the tenant fits nowhere else. That stalls it once for 40 to 60 ms, over 1% of so short a run, and its p99 is
then back at 4 ms. This probably explains the high values, but was not confirmed on the quiet host, and runs of 8 s on the busy one had 36 to 201 ms too.
It was [confirmed and fixed later](../../disk/decisions/moving-the-dominant-disk.md), and the limit of 2 MiB was deleted.
