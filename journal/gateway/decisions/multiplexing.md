# Multiplexing, home nodes and the gateway's ticks

Date: 2027-01-08. Commit: d6db948. Status: current.

## Problem

In the production benchmark the gateway took about 100 µs per write: two wake-ups, a TLS record and a TCP send each, with cold
caches. A failover took a TLS handshake per disk. Large writes to a rate-limited disk held the buffer pool for 32 s.

## Design

| option | verdict |
|---|---|
| A request protocol of its own, with a second session on the node | A second parser, set of limits and relay, while old nodes still need the first. Not built. |
| Byte streams with credit, each a `Socket` under the unchanged handshake, session and relay | Chosen. An old node just gets a real socket. It costs one copy. |

A channel cannot move between threads, so there is a connection per server thread in use. Windows grow from 256 KiB to 4 MiB
within a budget. Frames of up to 16 KiB pass bulk senders, which alternate, [except within a large payload](../bugs/partial-payloads-under-gateway-restarts.md).

A random home would spread ten gateways unevenly over five nodes. A gateway claims a node on condition that it has at most as
many gateways as expected, so simultaneous starts spread evenly too.

A request waits for its rate limit before it takes buffer space. A quota per disk alone was not enough, since a few limited
disks exhaust the pool again. The gateway has only quotas, because it cannot know why a reply is late.

**Ticks.** A timer of the gateway's own would add a second period to the latency. So the node announces its next tick with its
replies, and the gateway sends the writes that would wait anyway just before it, by a round trip plus a margin that adapts.

## Measurements

`bench/production --scenarios writes --rates 20000 --seconds 5`, on one rented 24-core EPYC VM, variants alternating, three
runs. Steal time was 2 to 43 µs per write, so differences below about 7 µs are noise. All variants have the nodes' periodic
batches and the vector AES. af1c1a6, in one run beside one of the last row (45 and 100), took 96 and 199 µs at a p50 of 2.2 ms.

| variant, each building on the one above | gateway µs per write | server µs | p50 in ms |
|---|---|---|---|
| a connection per disk, random nodes | 66, 77, 66 | 121, 134, 122 | 3.1, 3.7, 3.6 |
| multiplexed | 71, 79, 57 | 120, 128, 101 | 3.2, 3.5, 2.9 |
| one home node | 70, 66, 66 | 117, 113, 107 | 3.3, 3.3, 3.2 |
| ticks | 50, 48, 55 | 108, 108, 114 | 3.6, 3.5, 3.9 |

The guess that multiplexing itself would save the gateway much was wrong: at 2,000 writes/s each write still travels alone.
It pays through the ticks, which need it, and which cost about 0.3 ms. `database` was no slower with them, in one run each.

These runs also had two smaller changes, whose gains are within the noise: 57, 55, 54 µs without the first, and 49, 55, 53 µs
without both. Writing small messages straight into the connection stays. A LIFO cache of coroutine frames was dropped: on the node it
measured 52.2 against 52.3 µs.

## What remains

The gateway takes about 0.47 of its former CPU time, and the target was a third. Of 43 µs that the scheduler charged it, `perf`
saw 31; the rest is probably the cost of leaving idle. In the samples, switching to the task is 16%, the Unix sockets 25%,
the TCP send 9%, TLS 7%, copies 4%, the allocator 5%, and Varve's own code 20% with no function above 1.2%. Two wake-ups per period
serve only 5.6 writes. One would do if requests or replies waited for it, but that adds up to a period, beyond a p99 of 5 ms.
Reads end the deferral of input, so mixed loads gain only the shared sends.

On the node, session, channel and socket buffers were about 4% of the samples, beside their share of the allocator and one copy.
The prototype's whole path takes 11 µs per write plus its batches.

Large reads pay for the channel's copy and that of the [replay buffer](gateway-restart.md), a quarter of the gateway's samples.
In plaintext on a loaded host, 1 MiB reads took 1,239, 787 and 1,177 µs against 507, 753 and 495 µs for af1c1a6.

With 100 disks at 4,000 writes/s on the failed owner, on that host, one run each, the longest stall was 257 ms for a kill and
362 ms for a pause, against 1,013 and 727 ms.
