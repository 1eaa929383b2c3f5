# The work of a tick, and what makes the p99

Date: 2027-01-09. Commit: 8f554ca. Status: recorded.

**Problem.** [At aa17c5d](../../bench/measurements/figures-of-aa17c5d.md) a write cost 0.39 to 0.68 of what it did in af1c1a6, where the target is a third, and p99 was
7 to 32 ms, where it is 5. **This work took 0 to 8% off the server thread and nothing off the p99, so both targets are still missed.**

**Method.** The production benchmark's load on d7a9d40, before the coded log, with CPU time per thread from `/proc`. Variants were switched in running nodes
through a mapped file, in shuffled phases of 0.1 s for CPU time and of 1 s for latency. The 32-core VM also ran builds on other processors. Its speed varied:
at 37,500 writes/s the servers took 55 µs per write before these changes, and later, with them and with tracing, 68.

## Why 37,500 writes/s cost as much per write as 20,000

They do not. Without steal time the server threads used 1.07 to 1.17 processors at 37,500 writes/s and, on other processors, 1.17 to 1.27 at 20,000, so most of their cost is per tick.
With 6 or 7 processors of steal time, the run that had cost 55 µs cost 87 and 109. The two slow runs of aa17c5d had steal time too.
The period was not halved: the nodes sent 1,780 batches per second, which is one per 2.8 ms. That begins at 23,000 writes/s per stream.

## Each change's own gain

CPU time of the server threads in ms per second, at 20,000 writes/s. The standard error is 16 to 28.

| variant | 32-core VM | 8-core VM without AVX-512 | another, with 2.3 processors of steal time |
|---|---|---|---|
| none of the changes | 1,267 | 1,447 | 1,357 |
| all | 1,166 | 1,415 | 1,354 |
| all but the **allocation cache** | 1,219 | 1,477 | 1,358 |
| all but the **direct local append** | 1,231 | 1,423 | 1,335 |
| all but the **prefetch of the arena** | 1,215 | 1,435 | 1,348 |
| all but `sendmsg` in place of a ring entry | 1,209 | 1,414 | 1,341 |

The three in bold are kept. Only the sum on the first machine and the cache on the second exceed twice the error of a difference.

- **The cache** lowered the allocator's share of the profile from 6% to 3%. Earlier trials as a preloaded library had shown little or nothing. It is not compiled under
  AddressSanitizer, which checks its precondition instead: the size passed to `operator delete` is the allocated one.
- **The local append** had taken two posts, a mailbox, a future, a timeout task, a copy of the batch and a second pass of its checksums. Other members still verify every payload.

## What makes the p99

One traced run at 37,500 writes/s, whose clients saw a p50 of 4.3 and a p99 of 9.1 ms:

| µs | p50 | p90 | p99 |
|---|---|---|---|
| from the tick until the loop runs | 66 | 129 | 615 |
| receiving, sequencing and compressing 21 writes | 243 | 408 | 648 |
| from the tick until a member has the batch | 543 | 814 | 1,789 |
| a log commit | 772 | 1,408 | 2,711 |
| from the tick until the batch is durable | 1,695 | 2,767 | 5,677 |

A write also waits up to 2.8 ms for its gateway's tick, which is up to 0.7 ms ahead of the node's. The largest step is the device: five nodes commit at the same moment to
one virtual disk, which also takes the stores' writes, and a batch needs the slowest of three commits.

| period, switched within one run | server threads, ms/s | p50 | p90 | p99 in ms |
|---|---|---|---|---|
| **2.8 ms** | 1,067 | 3.4 | 4.7 | 7.1 |
| 1.4 ms | 1,486 | 2.1 | 3.0 | 5.3 |

The shorter period costs 11 µs per write and still misses 5 ms on this machine, so the period is unchanged.

## What did not help

| attempt | result |
|---|---|
| No background slice in an iteration that has events, unless 300 µs have passed | p99 7.1 ms with it and 6.9 without. The fold is about 4% of the thread. |
| Faulting in the arena's next chunks on a worker | A huge page's first use takes about 5 ms in this VM, but the loop took as many faults, probably because the allocator itself touches a new block. After the warm-up there are 1 to 3 per second on five nodes. |
| One batch in flight for `database`, not two | 23,400 against 24,600 writes/s, at 107 against 108 µs on the server threads. Without any change of this entry it was 22,800 at 116 µs. |

## The remaining distance

The server thread took 28 µs per write at 37,500 writes/s in the best run. The prototype was not run again; on another day it took 24 µs with a vector AES-GCM, without TLS records or LZ4.
The thread sleeps 3.6 times per tick.

| share of the server thread at 20,000 writes/s | |
|---|---|
| kernel: sends and waking their receivers 18, sleeping 9, the log's write 8, receives 4, other 8 | 47% |
| OpenSSL's records; AES-GCM | 7%; 4% |
| LZ4; keyed checksums | 4%; 2% |
| copies; allocator | 3%; 3% |
| Varve: about 8 per write, from parsing to the reply, and the rest per tick or in the fold | 25% |

A write already has no task, future or timer; only each disk with writes in a tick has two resumptions. Passing a tick's writes as one array could save only part of those 8%, so it was not built.
The kernel's share follows from two batches and two acknowledgements per tick in each direction, and from one commit.

**Sixteen disks at depth 32 in plaintext.** On an 8-core VM with tmpfs, the quietest of three pairs of runs gave 22.1 µs on the server thread against 18.9 on the server and log threads of af1c1a6.
The profile attributes the difference to copying into sockets and clearing their pages, which [sends by reference](../../runtime/decisions/zero-copy-sends.md) had avoided. The log also ran in parallel there.

## Commit 8f554ca against af1c1a6

That commit also has the coded log. These are single pairs on 12 processors of a busy VM, except for three pairs at depth 1. The pair at 10,000 writes/s ran side by side.

| load, seconds measured | server µs per write | writes/s | p50, ms | p99, ms | processors of steal time |
|---|---|---|---|---|---|
| 10,000 writes/s, 12 | 197; 316 | | 5.4; 4.6 | 16; 15 | 0.1 |
| 37,500 writes/s, 10 | 77; 125 | | 4.4; 8.1 | 10.5; 42 | 0; 0.7 |
| `database`, 4 | 272; 372 | 13,400; 9,800 | 3.8; 5.6 | 15.5; 15.5 | 1.2; 1.8 |
| 16 × QD32 in plaintext on tmpfs, 2 | 80; 102 | 74,000; 60,000 | 5.4; 6.4 | 22; 27 | 1.3; 2.9 |
| depth 1 in plaintext on tmpfs, 2 | | | 0.16, 0.17, 0.19; 0.20, 0.22, 0.20 | | up to 0.2 |

The pair at depth 32 is too short and too unequal in steal time to show that its regression is gone.
