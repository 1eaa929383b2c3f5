# Two causes of latency outliers

Date: 2027-01-09. Commit: 22fa6c5. Status: recorded.

**Problem.** With reads, the production benchmark's p99 was two to three times that of af1c1a6, and its p99.9 about 100 ms. Earlier figures showed the same,
without a known cause.

**Method.** `bench/production --erasure-coding` on a quiet 32-core VM with ext4, alternating, three runs of 10 s. To find causes, I sampled the nodes with `perf`
at 4 kHz, looked only at stretches of 3 ms or more in which a thread never slept, and logged the due time of each request that took over 30 ms.

## Page faults: a wrong guess

A third of the server threads' long stretches, and three quarters of the store threads', were in clearing new huge pages, at about 5 ms each in this VM.
A thread that faults in the allocator's next two segments removed those from the profile, but hardly changed the result:

| write p99; p99.9 in ms | without | with |
|---|---|---|
| 20,000 writes/s | 7.8, 7.4, 7.9; 13, 10, 18 | 7.4, 7.4, 7.3; 9, 10, 10 |
| 37,500 writes/s | 8.8, 8.6, 8.6; 11, 11, 11 | 9.0, 8.1, 8.8; 12, 10, 11 |
| `reads` | 8.8, 16, 20; 14, 99, 99 | 24, 12, 16; 110, 98, 103 |

It costs 64 MiB per node and keeps up to 4 GiB from the kernel, so it was reverted. The commit "Fault in the heap's next segments on a thread of their own" has the code.

## The gateway's release of memory

I next blamed a collection cycle, which began at the same moment in one run. But the stall also came without a cycle, always 20 s after the start, and all nodes were
*less* busy during it. Every 10 s a gateway frees the buffer memory that its connections have not used, and it did so for all of them at once. After the prefill that was
up to 400 MB, and a customer would see it after each boot storm or backup. It now frees 256 KiB at a time, for 200 µs in every 2 ms.

| writes, ms | before | [after](../../bench/measurements/figures-of-ef09c84.md) | af1c1a6, alternating with "after" |
|---|---|---|---|
| `reads`: p99 | 20, 14, 16 | 6.5, 7.4, 6.2 | 19, 6.5, 6.5 |
| ... p99.9 | 14, 99, 99, in the runs above | 12, 26, 8.3 | 27, 10, 9.5 |
| `mixed`: p99 | 30, 19, 19 | 27, 9.1, 7.7 | 119, 9.1, 9.7 |
| ... p99.9 | not kept | 53, 22, 21 | 160, 67, 15 |

The first `mixed` run of both binaries, and af1c1a6's first of `reads`, had high steal time. The p99 is now that of af1c1a6. Before and after did not alternate, and the later runs
had 8 s of warm-up instead of 5, which may have excluded the first release after the prefill. So they do not prove that this change is the cause.

## Before that change

Commit d0e230f with stripes against af1c1a6, with a warm-up of 5 s:

| scenario | server µs per request; af1c1a6 | gateway µs; af1c1a6 | write p99 in ms; af1c1a6 |
|---|---|---|---|
| `reads` | 198, 194, 187; 259, 256, 254 | 99, 97, 104; 121, 118, 116 | 20, 14, 16; 6.2, 6.7, 6.1 |
| `mixed` | 672, 660, 641; 930, 958, 983 | 214, 205, 200; 233, 248, 249 | 30, 19, 19; 12, 10, 11 |
| `database` | 194, 183, 194; 254, 242, 234 | 91, 88, 91; 111, 106, 100 | 6.4, 7.0, 7.9; 7.4, 7.2, 7.4 |
| `unaligned` | 245, 250, 238; 362, 401, 452 | 58, 61, 58; 79, 84, 104 | 7.2, 7.2, 7.7; 236, 129, 11 |
| `upgrade` | 1,753, 1,596, 1,591; 3,006, 2,925, 3,062 | 396, 366, 365; 471, 456, 477 | 6.1, 5.7, 6.1; 9.3, 9.7, 9.6 |
| `cold-reads` | 229, 242, 235; 229, 241, 230 | 108, 111, 108; 109, 113, 109 | reads: 1.5, 1.5, 1.5; 1.9, 2.0, 2.0 |

## The same trial with a lower median

On 2027-01-10 the write p50 of `mixed` was 1.9 ms, and first touches of huge pages were most of the server threads' long iterations. So the reverted thread was tried again, as a preloaded library,
in two alternating pairs of runs on 8 cores of a shared VM. It lowered the page faults of the server and store threads from 0.3 and 0.6% of all samples to 0.1%, and itself took 0.02 cores, or 0.7%.

| ms | without | with |
|---|---|---|
| write p99 | 44.5, 8.6 | 10.4, 9.3 |
| read p99 | 18.7, 4.9 | 6.1, 4.7 |

The first pair had steal time, and other work shared the device. The quiet pair shows no gain, so it stays out.
