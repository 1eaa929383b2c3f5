# The gateway's cost per write, and its floor

Date: 2027-01-09. Commit: d99c762. Status: recorded.

**Problem.** The gateway took [half](../../bench/measurements/figures-of-aa17c5d.md) of af1c1a6's CPU time per write, and the target is a third.
**These changes take off about a sixth, so the target is still missed.**

**Method.** The variants of a table ran at the same time on twelve cores of a VM whose other cores were busy. Each had 100 Unix sockets
and 2,000 skewed writes/s. Absolute figures varied twofold with the host's load.

## The floor

A forwarder without TLS, parsing or resends, with a period of 2.8 ms, in three runs:

| variant | µs per write |
|---|---|
| only sleeping, twice per period | 5.8, 6.6, 6.6 |
| a wake-up per request | 25.7, 31.4, 31.7 |
| epoll and `recv` at the tick, and a wake-up for the replies | 16.2, 19.4, 19.6 |
| ... with the node's socket on io_uring | 16.5, 20.0, 20.5 |
| ... with multishot receives, a buffer ring, registered files and batched sends | 17.2, 21.3, 21.5 |
| ... with replies read by a timer | 17.0, 20.0, 20.7 |
| ... with replies read at the next tick, which adds up to a period of latency | 14.5, 16.7, 17.6 |
| ... with `recvmmsg` and `sendmmsg` in shared memory, as [restarts](../decisions/gateway-restart.md) need | **18.4, 21.9, 23.3** |

I expected the kernel interface to matter. None beats epoll with plain calls, so it stayed. Wake-ups matter, and probably cold caches after them.

## Changes

- **TLS sends** go from one buffer per thread straight to the kernel, and only a remainder is copied. A send took an allocation per record, two more
  coroutines, an io_uring request and a loop iteration. OpenSSL now keeps its record buffers, which costs 33 KiB per connection.
- **Requests and replies are parsed where they arrive,** in the replay buffer or the multiplexed connection's buffer, also on the node. That saves a copy,
  a task switch and two coroutines each. A request that is incomplete or must wait takes the reader's path.
- **Input is deferred per client.** A burst, or a synchronous writer anywhere on the node, ended the deferral for all clients for a second. Now only that client is
  polled, for 20 ms after a burst, and the frame that announced the node's deferral is gone. A read still ends it for the whole gateway, since another disk's
  read would otherwise wait for a period.
- **The margin before the node's tick** adds to every write's latency; the two periods do not add up. It grew until one tick in 250 was late, so rare stalls, which no margin
  covers, could hold it at 700 µs. Now it follows the near misses. Its own effect was not measured.

| µs per request, one run of 6 s, half of it under `perf` | af1c1a6 | d7a9d40 | now | wake-ups per request, d7a9d40; now |
|---|---|---|---|---|
| 2,000 writes/s; the forwarder took 36 | 145, 145 | 89 | 76 | 0.54; 0.37 |
| 3,750 writes/s | 108, 107 | 56 | 47 | 0.30; 0.21 |
| `mixed`, 500/s | 381, 425 | 337 | 327 | 1.67; 1.63 |
| `database`, six disks | 115, 111 | 108 | 100 | 0.62; 0.72 |

The TLS change alone gave 85 against 90 µs at the lower rate and 68 against 66 at the higher, which is within the noise. The others were not measured alone.

## What remains

The gateway takes twice the forwarder's time, and the target is 1.3 times. Two wake-ups per period are 0.36 per write, so no further one can go. A short profile had the kernel
at 68%, half of it in switching to the task, OpenSSL and AES at 17%, Varve at 10% and libc at 5%. Before, Varve had 19% and the allocator 6%.

`mixed` and `database` miss half of af1c1a6's cost by far. Their requests cannot wait for a tick, and the kernel has 77% of the samples of `mixed`, mostly for sleeping and waking.
Large reads still take the channel's and the replay buffer's copies, and were not measured again. A session of the gateway's own, which forwards from the replay buffer, was not built.
