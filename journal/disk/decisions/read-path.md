# The read path

Date: 2027-01-08. Commit: def8e2a. Status: current.

Results are in [figures-of-af1c1a6/reads.md](../../bench/measurements/figures-of-af1c1a6/reads.md). Figures marked *loaded* are
single runs on the 32-core VM at a load average of 25 to 80. They show direction only; counts of device
reads and hedges are more reliable than rates, though the device counts include other programs' reads.

## Roofline per 4 KiB

| step | cold random | cold sequential | cached |
|---|---|---|---|
| NBD socket | 1.2 µs in batches of 16, 9.4 alone | 1.8 µs | 1.2 to 9.4 µs |
| store socket, both ends | 2.5 to 9.4 µs | 2.5 µs | |
| device | 135,000 aligned reads/s | 4 GB/s | |
| SHA-256 and CRC32C | 1.3 to 2.8 µs | 1.3 µs | |
| map, cache and index (estimated from cache misses) | 2 µs | 1.5 µs | 1 µs |
| submitting and completing the device read (estimate) | 8 µs | 0.5 µs | |
| sum | 15 to 32 µs | 7.5 µs | 2 to 10 µs |
| measured after changes 1 to 7 | 73 µs | 19 to 21 µs | 5.2 µs; 13.7 in the storm |
| measured now | 47 to 49 µs | 16 to 18 µs | 3.6 to 4.1 µs; 14 to 25 in the storm |

## Changes

1. **One ranking of replicas per turn, and 32 reads in flight per device.** Each block chose its replica
   separately, so every node read every third record of its pack. The device's 256 tags ran out, and the
   store loops spent 24% of all CPU time in `blk_mq_get_tag`, inside `io_uring_enter`. Now the best node
   serves all that it has, the next what remains, and gaps of 32 KiB are read through. One disk, loaded:
   168 to 287 MB/s. Sixteen disks did not improve until the next change.
2. **A get is not late while earlier ones are being answered.** A burst made every request late, and the
   hedges lengthened the queues. Hedged requests in 4 s of random reads, loaded: 5,802 before, 51 after;
   of sequential reads, 10,063 and 4,429. A silent node is hedged as before.
3. **The index cache fills in groups of 32 pages** until it is half full. Device reads for the first
   192 MiB after a restart, with change 2: 33,150 before, 11,452 after. Loading the index at start was
   rejected, because it takes memory on nodes that nobody reads.
4. **The blocks of one turn are verified together,** by a worker only from 384 KiB on. Waking the loop
   and faulting in pages had cost the workers more than hashing. With interpolation search in index
   pages and a tuned allocator, on a noisy 8-core VM: 77 to 97 sequential MiB per CPU second, one run each.
5. **A prefetched block's first read is not a reuse.** Read-ahead had promoted every scanned block to the
   cache's main queue. This restores scan resistance and is no gain in these benchmarks.
6. **Disks spread over threads from 256 per thread on,** and a node has a thread per two processors. Clones
   attach while idle, so a storm ran on one thread per node. With read-ahead starting at 128 KiB instead
   of 64 and change 7: 455,000 to 996,000 reads/s.
7. **A read within one cached block uses no coroutine.** Allocation was 9% of a storm's CPU time. User time
   per cached read fell from 2.5 to 1.7 µs, measured with all other changes.

The figures of the following changes are from an idle 32-core VM unless marked. Those of a single change
compare builds that differ only in it.

8. **Reads cover whole 4 KiB sectors.** The virtual disk has 512-byte logical sectors, so a record took nine
   or ten of them. fio on the packs, at depth 160, in two sittings: 155,000 and 151,000/s for one aligned
   4 KiB sector, 124,000 and 115,000 for two, and 105,000 and 104,000 for 4,608 bytes at a 512-byte
   boundary. Cold random reads: 101,300 to 129,200/s and 66 to 57 µs, one run each; 74,100 to 77,900/s
   when the host was overloaded. The price is 2.0 device bytes per byte instead of 1.15.
9. **A loop with 32 or more fetches in flight lets events accumulate** for a tenth of the get latency, at
   most 400 µs, after a turn that added under a quarter of them. Every turn costs a send and a wake-up per
   store node and per client, however few reads it handles. Without it: 63.2, 59.5 and 64.8 µs per read;
   with it: 47.3, 47.9 and 48.6 µs, at the same rate and p99. Writes of the same thread share the delay.
10. **Sibling server threads read ahead, and a read waits for the read-ahead that covers it.** One disk's
    thread was saturated. Delegation alone gave 550 to 630 MB/s, loaded: a reader that had caught up joined or
    started each block's fetch itself, which kept its thread saturated. With one wait per request: 810 to
    850 MB/s, loaded. Both, idle: 668 to 713 before, 1,118 to 1,236 MB/s after, for 4% more CPU time. A
    read-ahead buffer beside the cache was not built, because clones would not share its blocks. A node with one
    server thread gains nothing.
11. **The cache records the fetches in flight,** so that a thread waits for another's. Change 10 needs it.
    By itself it saves 5% of a storm's fetches (11,457 to 10,916, one run each). A waiting thread that finds
    nothing in the cache fetches the object itself, so no failure is shared.
12. **The cache's small queue starts at 16 MiB,** and grows by an object for each one that is fetched again after
    its eviction. On a loaded VM whose free memory the host had reclaimed, clearing new pages for blocks
    that nobody read again was 19% of a cold read, and is now under 2%. On an idle VM whose memory had just been
    used it gains nothing: 46.0 to 50.0 µs without, 47.3 to 48.6 with. It stays for the memory: a node that scans
    takes 150 MiB more instead of its whole `cache_size`. The price is a second fetch of the first blocks
    that are reused at a long distance. The set of evicted hashes became an array of 16-bit tags.
13. **A 4 KiB `Buffer` keeps its reference count in a separate allocation.** Filling a 512 MiB cache added
    707 MiB to the process before, and 542 MiB after. The first attempt used an aligned allocation, which
    mimalloc 2.0 serves from its 8,192-byte class: 1,087 MiB resident.
14. **Sixteen leaf misses within a second preload a map's leaves,** once per map, one map per thread at a time,
    and into at most a quarter of the page cache. Fetching a leaf's siblings on every miss was rejected, since
    it multiplies the store's load when the maps overflow the cache. For the first 500 reads after an attach,
    clone or restore at 5 M entries, as medians of 15:

    | leaves per batch | p50, ms | p99, ms |
    |---|---|---|
    | no preload | 0.90 | 1.8 |
    | 128 | 0.62 | 3.5 |
    | 32, chosen; on another VM | 0.68 | 3.3 |

## Tried and not kept

| | result |
|---|---|
| the store loop also lets events accumulate, for 250 µs from 8 reads in flight | 44.0 to 46.0 µs instead of 47.3 to 48.6; it would delay every large scattered read of an idle cluster |
| a per-thread free list for coroutine frames, since `operator new` is 4 to 6% and waits for memory | 66.2 to 63.4 and 71.3 to 70.7 µs, single runs, within noise |
| tcmalloc instead of mimalloc | 106 to 112 µs, loaded |
| Reno instead of the VM's default congestion control, BBR | random 66.2 to 65.1 µs; sequential 1,215 to 1,152 MB/s |
| 48 reads in flight per device instead of 32 | 101,300 to 105,400/s, with 4 µs more system time in the store |
| 16 MiB of read-ahead instead of 8 | 1,215 to 1,191 MB/s; 1,044 to 877 over 256 MiB |
| four server threads per node instead of three, in a storm with 12 client threads | p99 91 to 79 ms, p50 16 to 19 ms |

## Wrong guesses

- The storm seemed to fetch each block 2.5 times per server, and the threads' separate fetches were blamed. The
  count included the heads of the server's 1,000 disks and the image's map pages; see the results page.
- The storm's p99 of 111 ms was blamed on the servers. Most of it was the load generator, whose 12 threads
  were saturated: with 15, and a second of warm-up, p99 is 28 to 38 ms. With 12 and a warm-up it is 70 to
  81 ms, before and after changes 8 to 14.
- Reading fewer bytes from the device was assumed to be faster; see change 8.
- The coroutine chain was expected to keep cached reads below their target. The baseline already met it.
- Huge pages were expected to remove the cost of filling the cache. On a fresh VM, clearing them was
  still 19% of a cold random read, probably because the host faults the pages in.
- Cold random reads were expected to gain from changes 1 to 4. Only their p99 clearly did. On a quiet
  8-core VM both versions took 44 to 46 µs of CPU, but part of that data set was unwritten.

## What limits it now

- **Cold random reads** are at the rate at which the one device reads two sectors. A pack format that kept
  incompressible blocks on sector boundaries, with their checksums elsewhere, would allow 150,000/s and
  halve the device bytes. The CPU profile is flat. In a loaded run of 59 µs, the store took 10 µs of user
  and 18 µs of system time, and the server 17 and 12 µs. Submitting reads is 44% of the store's
  system time; five nodes share one queue. The largest user items are allocation (4% of all),
  cache misses in the index (3%) and SHA-256 (3%).
- **One sequential disk** takes about 16 µs per block. A sixth of that, mostly the copy into the socket, is on
  its own thread, which would allow about 1,500 MB/s. The device reads 2,060 MB/s and supplies 1.5 bytes per
  byte, because the second replica's records are half skipped; that allows about 1,370 MB/s.
- **After a restart** each store node loads its index, because hashes are uniform and a few thousand reads
  touch every group of pages. Look-ups wait for their group, which costs a short job about 100 ms.
  Beyond the index cache each block takes an index read; the pack's own directory could locate its neighbours.
- **The storm is bound by TCP on processors that it shares with its clients.** At 200,000 reads/s, loaded,
  where nearly every read is a send and a receive of its own at both ends:

  | µs per read | kernel | of which wake-ups | user | largest user item |
  |---|---|---|---|---|
  | server | 16.3 | 2.6 | 5.0 | 0.7 |
  | load generator | 18.6 | 3.9 | 7.1 | 0.7 |

  Without wake-ups and with no user time at all, a million such reads take 28 of the 32 processors. The rate
  is reached only when reads queue and share a send, and a clone issues one every 5 ms, so the median
  latency settles at 8 to 10 ms. Multishot receives and registered sockets were not tried; the poll
  registration and descriptor look-ups that they would remove are under 1 µs of this profile.
- **A large map** costs a hash page per first read. Those pages take 32 bytes per block, 840 MB for a full
  100 GiB disk, so a disk that has long been attached pays this too.
