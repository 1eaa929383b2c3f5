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

## Measurements

Three clusters ran at the same time on the same eight cores and device, with a common start time, because alternating runs followed the host's steal time. Each had 150 disks and caches of 20 MiB, and served
`varve bench --workload production --read-percent 100 --rate 1500`. The µs are those of the nodes and etcd, of which about 150 are idle cost. "Before" has the [silent replies](../../log/decisions/confirming-reads.md#silent-replies),
and "after" also has [the window for busy readers](../../disk/decisions/fair-reads.md) and the latency meters of disks.

| three runs | before | after |
|---|---|---|
| µs in the store client's functions | 25, 32, 26 | 21, 25, 21 |
| µs per read | 630, 705, 648 | 660, 697, 677 |
| sends per read | 6.56, 6.87, 6.39 | 6.70, 7.07, 6.58 |

**The total did not fall.** The code became cheaper, but reads share fewer heartbeats. Four readers at depth 1 on one node sent 0.57 to 0.67 per read instead of 0.41 to 0.47, in five pairs of runs,
and 600 Poisson reads per second sent 1.08 instead of 1.01. I first blamed the order within an iteration, but sending or verifying at its end changed nothing.

The probable cause is that the dispatch read the blocks of all reads of one iteration with one call, and finished them together with the slowest. That kept readers in step, so they shared their next round too.
It also made a read wait for the device of another disk's read, which no queue for quiet disks could have undone. The change stays for that reason, and because it deletes two paths.
At 600 reads per second the p99 was 8.8 and 7.3 ms, against 10.9 and 8.8 before.

## What was not built

- **The rest of the path is flat.** No function of the store client or the holder exceeds 2.1 µs per read. Reading through `plan_direct_reads` at the holder too would save an estimated 8 µs, as a second path.
- **Large reads have no copy left to remove.** Per MiB, LZ4 takes 0.53 ms, AES-GCM 0.41, SHA-256 0.32, the sockets 0.75 and the device 0.15, which is 2.2 ms of the target's 2.5. `memmove` takes 0.02.
- **Aged scans are not halved.** Side by side with de1f7e8, `aged-scan` took 9.1 and 12.1 ms per MiB against 14.2 and 14.5, on the overloaded host. The largest items of an earlier profile, with 8.8 ms, were
  the device reads with 2.0, encryption and hashes with 1.1, sockets with 1.1, and new pages after the restart with 1.0. Only a larger read-ahead would join more blocks of one fold, and only on a small disk.
