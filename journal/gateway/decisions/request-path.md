# The gateway's own request path

Date: 2027-01-10. Commit: 7880456. Status: current.

## Problem

The gateway ran a node's NBD session over a socket that wrapped the replay buffer, and an NBD client over a channel. A request had an entry in four tables, a read took several nested coroutines, and a byte was copied 3.8 times.
In `mixed`, Varve's code and the allocator had 23% of the gateway's samples, copies 5%, and page faults of the replay buffers 7%. The kernel had the rest, above all for two wake-ups per request.

## Design

- `NbdFrontEnd` leaves a request in the replay buffer, where `recvmmsg` stored it, and builds the reply there. Everything behind the interface `FrontEnd` knows a request only by its number, so another protocol can share it.
- The table of `RequestForwarder` is also the send queue. At the end of a loop iteration the multiplexed connection asks each ready channel for bytes, and TLS encrypts them from the replay buffer before anything else runs. A write is not copied.
- `OwnerConnection` parses replies in the connection's receive buffer, and copies a read's data once, to the replay buffer. The reply becomes output only when it is whole, since its owner may fail halfway.
- A refusal is stored as the write's reply at once, so refusals need no marks of their own. The buffer's format is unchanged, and the marks of older gateways are still read.
- A gateway grants credit in advance, and a node returns it with its next reply or for a whole payload. A node receives a payload into its final buffer, and a read's reply of several blocks leaves in one send instead of two.
- Each area of a replay buffer keeps 1 MiB of unused memory while all buffers together have under 128 MiB.
- The timer that watches pending requests runs only while there are some, and shares the wake-ups of requests.

| rejected | why |
|---|---|
| Reference-counted slices of the replay buffer in the send queue | Compaction reuses that memory, and a stalled connection would hold its slices for a minute. |
| Sending a read's data from the receive buffer, without the copy | A kill after a partial send would lose the rest, and reading again could join two versions of a block. The copy is 1.3% of `mixed` and 11% of 1 MiB reads. |
| One replay arena for all connections, which would stay in the cache | It needs a second format and a conversion under running guests. Page faults are now 1.7%. |
| Callbacks in place of the node's coroutine per read | All of `nbd` is 0.7% of a node's samples in `mixed`, and 2.1% with 4 KiB writes. |

## Measurements

Three gateways ran at the same time against one cluster with TLS and stripes on tmpfs, each with its own load, on four cores of a VM whose other cores were saturated. That hides part of the cost of wake-ups, so the figures are lower than on a quiet machine.
Cells are µs of gateway CPU time per request in three runs of 6 to 8 s. The changes of this entry were not measured separately.

| load | b511932 | with [direct TLS records](../../runtime/decisions/tls-records.md) | with this entry |
|---|---|---|---|
| `mixed`, 100 disks, 500/s | 154, 155, 146 | 139, 129, 125 | 94, 103, 96 |
| 4 KiB writes, 3,750/s | 26.9, 25.9, 26.2 | 25.1, 23.3, 23.5 | 20.2, 19.3, 19.9 |
| 4 KiB writes, 750/s | 82, 64, 64 | 77, 56, 56 | 57, 49, 52 |
| unaligned writes, 1,000/s | 65, 57, 51 | 57, 50, 43 | 50, 42, 36 |
| cold 4 KiB reads, 2 × depth 1 | 50, 45, 65 | 49, 44, 54 | 44, 38, 52 |
| 1 MiB reads | 914, 795, 800 | 767, 683, 701 | 628, 548, 573 |
| 1 MiB writes | 1,017, 962, 930 | 887, 859, 791 | 716, 659, 616 |
| 100 idle disks, ms per second | 3.4, 4.3, 3.7 | 3.0, 4.5, 3.7 | 0.5, 0.5, 0.6 |

The p50 was the same within 0.5 ms. The p99 varied with the host, by up to ten times between runs, in both directions.

## What remains

`mixed` costs 0.64 of b511932's, and the target was 0.4. The kernel now has two thirds of the samples: 22% for sleeping and waking, 16% for the TCP send, 11% and 8% for the guest's socket. Varve's code has 18%, mostly cache misses after each wake-up.
A request wakes the gateway when it arrives and when its reply does. Only delaying one of them by a period would save a wake-up, and the gateway cannot tell a read from a write without waking.
