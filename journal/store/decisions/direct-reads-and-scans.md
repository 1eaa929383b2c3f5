# Direct reads, and scans that bypass the cache

Date: 2027-01-08. Commit: 0af3989. Status: current.

Against Vitastor 3.2.3, commit `af1c1a6` took 2.3 times the time and 3.3 times the CPU for a cold 4 KiB read at
16 × QD1, and five times the CPU for 1 MiB sequential reads. [The read path](../../disk/decisions/read-path.md) has the earlier work.

All figures are from the 32-core VM while 15 to 32 of its cores were busy, mostly with other programs. Each row
alternated with its neighbour: fio over plain NBD, five nodes with three copies, ext4, sixteen disks of 256 MiB, and a
restart before each run of 2 to 3 s. Every restart then still compared whole partitions, a bug that these runs revealed.
CPU time is that of all nodes and etcd members. Rates and latencies mostly follow the other load.

## A small read costs its wake-ups

The kernel took 65% of a QD1 read: 20% in context switches, 8% in waking other threads and 5% in notifying the
virtual disk. The largest user item was allocation, with 5%; hashing took under 2%.

| | wake-ups of server threads | messages sent by them |
|---|---|---|
| Vitastor, whose client knows the placement | 2 | 1 |
| Varve, copy on the disk's own node, before | 4 | 1, and 2 between threads |
| the same, now | 2 | 1 |
| Varve, copy on another node | 4 | 3 |

**A server loop now reads its own node's packs.** A loop holds a mutex during each iteration. While the store's loop is
between two, a server loop takes that mutex, searches the cached index and takes a reference to the open pack. It then
submits the device read to its own ring. If the store's loop is running, a message needs no wake-up and is sent as before.
So is every get that needs an index page, an unopened pack or more than eight reads in flight, and the repetition of
one that found damage. The block is verified against its hash, so no safety rule rests on the location.

| 16 × QD1, three runs | µs of CPU per read | p50, ms | sleeps of server and store loops per read |
|---|---|---|---|
| through the store's loop | 161, 134, 152 | 0.44, 0.42, 0.47 | 1.9, 1.7, 2.0 |
| direct | 121, 120, 120 | 0.35, 0.35, 0.40 | 1.2, 1.2, 1.2 |

At 16 × QD32 it is within the noise: 55 and 50 µs before, 47 and 57 after. A limit of 32 reads gave 39 and 47 µs. It was
not chosen, because sixteen loops could then fill the device's queue, which blocks the submitting loop, and the
first of them has the log.

**The gain shrinks with the cluster.** Three of five nodes have a given block, but only 2% of 150.

## A scan cost its per-block bookkeeping

A sequentially read block took 17 µs, against a floor of about 5 for hashing and socket copies. The profile was flat:
a fetch record, a claim, three cache look-ups, a copy, an insertion and an eviction, for a block that nobody read again.

**A fast sequential reader's blocks are now fetched in bulk,** verified in the receive buffer, and held by the attachment
for at most a second. They are handed out by hash, so writes invalidate nothing. Whatever is late, absent or damaged goes to
the ordinary fetch. Such a buffer had been rejected because clones would not share its blocks. A node now remembers a
sixteenth of the scanned hashes, and the second reader of a range caches it, at the price of one more fetch. The buffers
hold at most a quarter of `cache_size` in blocks, beside the cache. The loop with the log reads ahead for no other.

| 1 MiB at 16 × QD4, two runs | ms of CPU per MiB | of it user time of servers and workers | MiB/s |
|---|---|---|---|
| through the cache | 4.72, 4.14 | 1.85, 1.79 | 2,134, 1,349 |
| in bulk | 2.96, 2.90 | 0.76, 0.75 | 2,193, 1,794 |

**Index look-ups run in passes of 16,** each of which prefetches for the next, since their cache misses were then a tenth
of the time. The store's user time per MiB was 0.67 and 0.76 ms before, and 0.69 and 0.52 after. Two runs do not
establish that gain.

## Tried and not kept

**A persistent kernel timer.** In a ping-pong of two threads on io_uring, a sleep cost 14 to 41 µs with a timeout of
0.5 ms, 5 to 23 µs with one of 10 ms, and 7 to 24 µs with none. Probably a timer before the next scheduler tick reprograms
the virtual timer device twice. A get's hedge timer is thus free, but the log's period seemed not to be. The loop therefore kept
one `IORING_OP_TIMEOUT` armed across its sleeps. Separate runs of `bench/production` varied by 25%, so one process
switched between the variants every 110 ms for 20 s:

| cores used by the nodes' loops | timeout per sleep | persistent for every timer within 5 ms | only for the period |
|---|---|---|---|
| 10,000 writes/s | 1.18 | 1.18 | 1.20 |
| 20,000 writes/s | 1.52 | 1.47 | 1.51 |

## What limits it now

- **Cold 4 KiB reads at QD1** took about 1.9 times Vitastor's CPU in one pair of runs. With 40% of the reads remote,
  Varve needs 1.4 times its wake-ups and 1.8 times its sends. Parity needs a client that has the map and asks the store itself.
- **Sequential reads** are bound by the device, which supplies 1.6 bytes per byte, since the second and third node skip
  records. Sorting a put by owners would remove that, but scatter every read of 64 KiB; it was not built. Of the CPU time,
  11% clears new heap pages, 8% hashes, 7% copies in the kernel, 3% checks CRC32C and 2% concatenates local responses.
- **1 MiB writes on tmpfs** were profiled and not changed. Clearing new pages is 21% of them. Vitastor overwrites
  files that exist before its run, while Varve's history takes new pages.
- **The boot storm** was profiled and not changed. The load generator takes 54% of the CPU time, and the largest user
  function is allocation, with 3%.
- **`bench/production`,** one run each against `af1c1a6`, with all other changes up to `37064bd`: `reads` 170 against
  212 µs per request, `mixed` 665 against 811, `cold-reads` 189 against 271. In `mixed` the kernel takes 43% of the nodes'
  time, and wake-ups 18%. Submitting device reads, dispatching fetches and verifying them take 3% together.
