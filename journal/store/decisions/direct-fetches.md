# Reading located blocks without a fetch record

Date: 2027-01-10. Commit: 496586e. Status: current.

**Problem.** Reads are 30% of the requests of `mixed`, and each took about 600 µs in the nodes. [A lean path was not built earlier](location-hints.md#the-profile-messages-not-the-fetcher), because the fetcher's own functions were 5% of that.
A profile with call graphs showed more: with their allocations, locks and clock reads, the steps from the cache to the request took 20 of the nodes' 540 µs per request, or 67 µs per read.

## The budget of a cold read

Five nodes with TLS and 3+2 stripes served 1,500 reads per second of the fleet's sizes, whose mean is 31 KiB, at commit b2a8427. The host was overloaded, which inflates the kernel's rows.

| step | count | µs | can it go? |
|---|---|---|---|
| sends: the request, the data, a heartbeat and its reply, the reply to the gateway | 5 | 139 | Not without a clock: [two other members must speak](../../log/decisions/confirming-reads.md) after the read has arrived. |
| sleeps, receives and the rest of io_uring | 5 wake-ups, of which about one is idle cost | 177 | The heartbeat's reply needs no wake-up. |
| device reads | 1.15 | 46 | no |
| AES-GCM, SHA-256 and LZ4 | | 62 | no |
| the store client, and the holder's store | | 56 | about a third |
| RPC, NBD, the log, maps, allocation, coroutines and libc | | 165 | partly |

So a read at this rate is five messages, and the skeleton's 86 µs are out of reach: it has no confirmation, and was measured at a rate at which threads seldom sleep.

## The design

`fetch_missing` reads a block itself if it has a cached locator or a hint. It takes the block's claim in the cache, so concurrent readers still share one request, and releases it if it is cancelled.
It verifies up to 64 blocks in place. Only a block without a locator, or one whose read fails, gets a `Fetch`, with its dispatch, the ranks of its owners and the search.
The fetcher's own paths for hints and cached locators are deleted, so no case has two paths.

A small read no longer shares hash lanes with concurrent ones. At 16 × depth 32 that cost nothing: 54.9 µs per read against 57.6 before, in one pair of runs.
