# Sends by reference and non-temporal copies

Date: 2027-01-08. Commit: 22fecb6. Status: current.

**Problem.** A small write cost 44 to 48 µs of CPU against a target of 40, and
[the last profile](../../log/measurements/write-path.md) showed no large item. It had been read by function, which hid one: sockets
allocate their pages as they send, and the kernel, built with `init_on_alloc` as Debian's is, clears each first.
A payload is sent 4.4 times, twice to the log and 2.4 times to the store.

| µs per write at 16×32 | clearing the socket's pages | copying into them |
|---|---|---|
| server thread | 2.3 | 0.7 |
| upload thread | 3.5 | 1.6 |

The clearing is slow because another processor has just read those pages. Without it the copy would take the
same cache misses. The copies into log frames (2.1 µs) and pack extents (1.3 µs) were slow for that reason too.

**Method.** `varve bench` at 16×32 for 8 s on a new cluster, 32-core VM, ext4; CPU per thread from `/proc`. The host's
other tenants and its page faults move the total by 10 µs between identical runs, most of it in the server
thread. So the table gives the threads that each change affects, with every run.

## Changes

| change | thread | µs before | µs after |
|---|---|---|---|
| Non-temporal stores into log frames | log, user time | 4.0, 4.3 | 2.7, 3.1, 3.2 |
| ... into pack extents | store, in the profile | 1.3 | 0.7 |
| `vmsplice` and `splice`, under BBR | upload | 7.1, 7.1 | 7.7, 7.8, 7.8 |
| CUBIC instead of BBR, with copies | upload | 7.9, 8.2 | 7.9, 7.3 |
| **Both** | upload | 7.9, 8.2 | **4.1, 3.9** |
| ... | server | 14.2, 15.2 | 13.1, 11.6 |
| All of them | all | 49.4, 52.0, 55.7 | 39.9, 40.7, 41.5, 47.5 |

**Neither half worked alone.** Splicing first gained nothing: the time moved from the copy into `hrtimer_start`.
BBR paces with a timer per segment once the sender outruns it, and in a VM each costs an exit. Earlier, with copies,
CUBIC against BBR had rightly been found to make no difference. Loopback sockets now use Reno, which Linux permits
to every user. Other sockets keep the host's choice.

**Why not `MSG_ZEROCOPY`.** It reports when the pages are free, which is the better interface, but the kernel
copies such pages when it delivers them locally, into pages that it clears. It was not tried.

## When a buffer may be reused

`splice` reports nothing. On loopback the receiver copies from the sender's pages whenever it reads, and a
paused process may do so much later. A connection therefore holds a request's buffers until the peer has answered
that request or a later one, even if the call was cancelled. That leaves connections which are closed first.

| option | judgement |
|---|---|
| Reset the connection | Linux still delivers what it has queued. |
| Hold the buffers until the peer closes | Unbounded for a paused peer, and still inexact after a TCP timeout. |
| Reference only bytes whose checksum the receiver verifies | **Built first, and wrong.** |
| **`MADV_DONTNEED` before the memory is reused** | Chosen. |

**The wrong guess** was that a late reader rejects other bytes as it rejects network corruption, with a chance of 2^-32 of
missing them. The independent check found otherwise by reading, before any release. The memory is reused for other guest
blocks at the same alignment, and all blocks that end in their own CRC32C have the same CRC32C. Such blocks are common, and
a tenant can make them. A store node would have kept one disk's block under another's hash.

Now a connection that closes with unanswered requests flags their allocations. When the last `Buffer` of one is
destroyed, its pages are unmapped, so the kernel keeps the old ones unchanged and the allocator gets new ones. That had first
been dismissed because an allocation shares its first and last page with others. The answer is to reference only pieces that
lie within whole pages of their own allocation, and to copy the rest into the pipe. The log's arena is aligned for that.
`LatePeerReadsTheOriginalBytesAfterTheirMemoryIsReused` fails without the flag. Pages of hugetlbfs cannot be
unmapped singly. Their allocations are leaked instead, and after the first such leak the process copies all requests.

Compressed blocks are too small to own a page, and TLS encrypts into buffers of its own. Both are copied as before, so
**a multi-host cluster with default settings gains only the non-temporal stores.**

One pipe per event loop is enough, since it is emptied within each call. If the socket is full, the pipe is
closed with its remainder, and an ordinary send takes the rest. A pipe per socket would exceed
`fs.pipe-user-pages-soft` at 64 connections.

## What did not help

| attempt | result |
|---|---|
| Non-temporal stores into the server's arena | Within the noise of three pairs of runs. |
| Omitting the fence after each object | No difference. |
| Prefetching each block before it is hashed | Workers took 2.8 and 2.9 µs, against 2.8 and 2.9. |
| Store writes of a third of the commit instead of 512 KiB | 0.041 against 0.037 context switches per write; no gain. |
