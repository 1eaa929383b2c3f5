# Location hints, and larger caches

Date: 2027-01-10. Commit: eb28399. Status: current.

**Problem.** With its metadata uncached, a read takes three dependent round trips: for a hash page, for the block's locator, and for its bytes. A read of n blocks asks up to n nodes for locators.
`cache_size` could only shrink the caches of pages, and locators had a sixteenth of it.

**Method.** fio read through one gateway from five nodes with TLS, 3+2 stripes and ext4. All processes shared four cores of a 32-core VM whose load average was 100 to 200, and the cluster was restarted before each run of 3 s.
CPU time is that of the nodes, and includes their idle cost, which is large at these rates. It varied by 1.5 times between runs, so the counts are the firmer evidence. "Real sizes" have a mean of about 26 KiB.

## The profile: messages, not the fetcher

| share of the nodes' CPU time before this work | 4 KiB at depth 1 | real sizes | sequential 1 MiB |
|---|---|---|---|
| kernel; of that, wake-ups | 52%; 23% | 51%; 22% | 33%; 11% |
| OpenSSL, AES-GCM and SHA-256 | 11% | 12% | 20% |
| event loop and RPC | 11% | 9% | 6% |
| the holder's and the owners' store code | 4.5% | 4.8% | 3.0% |
| the fetcher and the caches | 3.4% | 4.8% | 3.0% |
| `StorePeers`, with its hedge tasks | 1.8% | 1.4% | 0.8% |
| LZ4 | 0.5% | 2.0% | 14% |

The plan was a second, lean path for one block, without fetch records, hedge tasks or nested coroutines. **It was not built** [until later](direct-fetches.md): all that it could remove is 5% of a read, and some of the 3.6% for allocation.
One remote look-up is two sends and two wake-ups, and often a device read.

## Options for removing look-ups

| option | verdict |
|---|---|
| a larger cache of locators | Built. It takes 21 bytes per block, so it cannot cover a node's 15 G blocks, but it covers recent writes, whose maps have no pages yet. |
| **locators in the hash pages of layers** | Built, for runs of four or more adjacent blocks: about 20 bytes per run and 2 per block. |
| ... for every block | Not built. It would enlarge the maps of random writes by more than half, and collection moves those blocks first. |
| ... in a page of their own | A 4 KiB read would fetch that page instead of the locator, and save no message. |
| look up one block, and let its holder find the others in the manifest | Not built. It would survive collection, but saves nothing for one block, and costs a second device read. |

A fold takes the hints of a new layer from the locator cache. For extents of 64 blocks or more it asks the store for the rest, by one look-up in 64 and the manifests, for at most a second per layer.
Those requests first ran on the loop of the puts, and waited behind them: after a fast fill with a cache of 2 MiB, 50% of the reads had a hint. On the disk's own loop 73% have, which is all that are outside overlays.
A merge copies hints and never refreshes them, so that an unchanged region still yields the same pages. No hint is written before cluster version 3.

A hint is stale once collection has copied its stripe. The holder then lacks the fragment, and the read looks the block up instead of decoding it from the other members.
`HintPolicy` follows the hints of one age of stripes only while most of them are valid, and samples one read in 16 otherwise. So hints that are all stale cost a sixteenth of a round trip per read.

## Hints against the caches alone

One binary read the same data with and without following hints, alternately. Eight disks of 320 MiB had been written sequentially, and `cache_size` was 2 MiB. A quarter of the blocks were still in overlays, without hints.
Look-ups include hash pages.

| three runs | µs per read: without | with | look-ups per read: without; with | device KiB per read: without; with |
|---|---|---|---|---|
| 4 KiB at 1,200/s | 667, 426, 584 | 571, 445, 517 | 1.7; 1.0 | 13.8; 12.1 |
| 4 KiB at 8 × depth 32 | 110, 94, 94 | 80, 50, 79 | 1.4; 0.7 | 13.1; 10.4 |
| real sizes at 720/s | 882, 672, 788 | 593, 644, 662 | 4.7; 1.7 | 36; 26 |
| random 1 MiB at 80/s | 3,908, 4,429, 4,114 | 3,437, 3,836, 4,278 | 14; 6.6 | 713; 626 |

The aged disks were overwritten while history expired and collection ran. Each has two runs.

| aged disks | reads | followed a hint; a stale one | µs: without | with | look-ups: without; with |
|---|---|---|---|---|---|
| 8 × 128 MiB, overwritten 1.6 times by skewed writes of real sizes | 4 KiB | 82%; 4% | 516, 605 | 659, 551 | 1.5; 0.8 |
| | real sizes | 87%; 5% | 899, 1,069 | 715, 651 | 5.9; 1.8 |
| 8 × 64 MiB, overwritten 3 times by uniform writes of 64 KiB | 4 KiB | 74%; 1 to 7% | 514, 520 | 454, 500 | 1.5; 0.8 |
| | real sizes | 74%; 3 to 8% | 749, 743 | 589, 780 | 6.7; 2.9 |

**Both are kept.** Hints halve the look-ups on aged data too. Their CPU gain is established at depth 32 and for real sizes, and is within the noise for 4 KiB at a low rate, where three of five nodes answer a look-up without a message.
In a large cluster every look-up is a message; that was not measured. Nor was data that has outlived many retentions, whose hints are mostly stale unless it filled whole stripes.

## Caches

- **Sizes follow the RAM.** Without `cache_size`, blocks, index pages and map pages each get a sixteenth of it, or of the control group's limit. The first version let the pages follow any `cache_size`, which would have tripled
  the memory of a node that was configured with half of its RAM. They now take at most a fifteenth of what it leaves.
- **Locators can take a quarter of `cache_size`,** and blocks give up what they take. The cache has tables that grow fourfold, and uses the next only when the smaller ones are half full, so an idle node has 1 MiB of it instead of 64.
  A doubling table was rejected, because an entry keeps too few bits of its hash to be moved. This change was not timed by itself.
- **Index pages with a fragment's entry are pinned,** up to three quarters of their cache. `LookupsOfLocatorsDoNotEvictTheIndexPageOfAFragment` counts the saved device read; it was not timed by itself.

## Large reads

A read of 16 or more blocks that nobody has read recently now takes the bulk path of scans, without a fetch record, a claim and a cache entry per block. Sixteen blocks are decompressed into one allocation and hashed at once.
The price is one more fetch before such blocks are cached. Together with hints, random reads of 1 MiB took 4.3 ms instead of 5.2 and 5.0, and sequential ones 2.7 instead of 3.1 and 3.2, in single runs without the new TLS records.

**Tried and reverted: verifying large reads on workers** (commit "Verify the blocks of large reads on workers"). Beside a tenant with sixteen reads of 1 MiB on the same thread, one pair of runs gave a quiet disk a p50 of 6.1 ms,
against 1.1 before the bulk path, and I blamed the hashing on the loop. With workers it was 2.9 and 2.9 ms, and without them 2.1 and 2.2, so that guess was wrong. The quiet disk probably waits behind the tenant's bytes in the connections.

## Aged scans

Read-ahead now refills at half of its window instead of three quarters, so that a segment has twice as many blocks of each fold. Four disks of 256 MiB had been written at random, with a fold every 100 ms for 40 s.
With that, the changes above and the new TLS records, a scan took 4.3 and 4.4 ms per MiB instead of 6.0 and 6.0, and read 1.4 device bytes per byte instead of 1.7 to 2.1. **Half is missed.** A sequentially written disk costs 2.7 ms,
and the kernel is 45% of the profile. On a disk of 100 GiB no window would join two blocks of one fold.
