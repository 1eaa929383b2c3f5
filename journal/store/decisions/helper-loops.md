# Helper loops for the index, instead of shards

Date: 2027-01-10. Commit: 52b80c83. Status: current.

**Problem.** [One loop](store-threads.md) owned a node's index and did all work on it. The targets are 500 MB/s of client writes per node once history expires, five times the throughput with eight threads, and 8 µs of CPU time per written block.
No earlier measurement had saturated a store, so wake-ups had hidden what grows with the load.

## The benchmark

`aged_store_benchmark` saturates one `LocalStore` with a node's share of an aged cluster: per written block a look-up, three locators and 2.8 KB of fragments, and meanwhile 27 marks, a sweep, half a copied block and compaction.
Its page cache holds 4% of the index, since a dense node's holds less. It has no network and no request parsing, and generates its records on the store's loop.

Half of the old loop's time went to dropping the old locators of copied blocks, which takes a random page read each. Sweeps, merges and purges took most of the rest. All of those read only immutable runs.

| option | verdict |
|---|---|
| Shards of the whole store | Not built. Inventory, durable offsets, repair and collection would change, and an existing store would have to be drained. |
| Worker threads | They cannot read a device asynchronously, and the reads are the cost. |
| **Jobs on the store's other event loops** | Built. No message, record in etcd or distributed rule changes, and an existing store gains at once. |

## What was built

- **Flushes and merges** run as one job per run, for several shards at once. A second merge needs ample free space, since the reserves cover one.
- **A sweep's job** compares a snapshot of some keys with the marks of the walk, and returns the unmarked locations. The store's loop checks the marks of puts and deletes in one step, as before.
  A record that compaction moves meanwhile is in no snapshot, and its partition would look damaged. The sweep therefore also examines every entry that is inserted while it runs.
- **A request with 32 or more page reads** has a helper perform them. A drop does not cache its pages in a large store.
- Helpers read the bitmaps of deleted records under a shared lock, which the store's loop takes only when a pack is added or erased or gets its bitmap. Deletion is permanent, so a stale bit only keeps an entry.
- A locator's put no longer searches the queued commits for a duplicate, which was 5% of the loop.

Without helpers, the same jobs run on the store's loop, so a small node has no further wake-ups.

## Measurements

`aged_store_benchmark --round-block-count 262144 --round-count 2`, with 7 M records and mimalloc, on eight cores of a VM whose other cores were overloaded. The second round includes a purge of the index.

| tmpfs, three alternating runs of two rounds | MB/s | µs per block: the store's loop | the process |
|---|---|---|---|
| before | 182, 155; 187, 152; 172, 154 | 20.5 to 22.6 | 33 to 36 |
| no helper | 206, 177; 195, 213; 206, 218 | 14.9 to 19.0 | 27 to 34 |
| two helpers, one run | 424, 366 | 6.0, 5.7 | 29, 28 |
| four helpers, one run | 501, 414 | 5.7, 6.0 | 25, 29 |
| six helpers | 488, 358; 551, 388; 596, 402 | 4.7 to 6.4 | 21 to 32 |

| ext4 on a virtual disk, one run | MB/s | µs per block: the store's loop | the process |
|---|---|---|---|
| before | 108, 64 | 27.7, 32.2 | 37, 41 |
| six helpers | 149, 113 | 6.9, 8.1 | 68, 82 |

The changes were not measured one by one. With glibc's allocator, a first version left the loop 8.5 to 10.5 µs: it sorted and located a drop's pages itself, searched the memtables again without prefetching, and searched the commits for locators.

**The targets are missed.** Six helpers give 2.7 times the former throughput, about 450 MB/s over both rounds, and the whole process takes three to four times the 8 µs.
The store's loop has just over a quarter of its former work, which would allow 640 to 870 MB/s, but a cycle's steps follow each other and do not all use every helper.
The virtual disk limits the drops to about 80,000 reads per second, and six threads that share its queue doubled the CPU time.

Real nodes were not saturated. `bench/store_cost --store-threads 6 --rate 1500 --disks 30 --fill-size 32M --retention-seconds 15 --retention-count 6` on tmpfs wrote 47 MB/s on six overloaded cores, three times.
The store's loop took 17.7 to 19.4 µs per written block when aged, [as before](store-threads.md#measurements): so small an index is cached, and the loop's time goes to requests and wake-ups.

## What is left

- **The drop of old locators** is 1.5 random reads per written block, or 180,000 per second at the target, and the largest part of the CPU time. A store could instead record the dropped stripe, hide its locators, and let the next sweep delete them.
  That set must be persistent, and needs a safety argument for the locators that a put has used.
- Reading a stripe's locators from their pack's footer instead was rejected on paper: a footer has one checksum for 65,536 entries, and a node of 200 has about 100 locators of a stripe.
- The store's loop still tests filters, copies fragments, and inserts marks and memtable entries. No part of that exceeds a fifth.
