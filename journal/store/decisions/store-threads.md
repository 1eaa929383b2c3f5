# Store threads instead of shards

Date: 2027-01-10. Commit: 9800abf0. Status: current.

**Problem.** A node has one store loop, which ends at 50 to 185 MB/s of client writes. The targets are 500 MB/s once history expires, 3 µs of store CPU time per written block, and 8 µs when aged.
The plan was S instances of `LocalStore` and all its services per node, with eight giving five times the throughput of one. **None of these targets is met.**

## Where the loop's time goes

`bench/store_cost` writes requests of real sizes to five nodes with TLS and stripes, and sums the CPU time of their threads per written block. All runs here shared 4 cores of a VM whose load average was 70 to 150.
They wrote only 31 to 39 MB/s, so fixed costs and wake-ups count far more than on a saturated node, and no loop was saturated.

The first profiles contradicted the guess that the engine is the cost. In `mixed`, the put path of the engine (checksum, copy, look-up, memtable, flush) was about an eighth of the store loop, or 2.7 µs per block.
Sockets, TLS, wake-ups and the submission of reads were over half. A cycle cost a further 3.7 µs per live block: half for marks and the sweep, and half for sampling stripes.

| option | verdict |
|---|---|
| Shards of the whole store | Not built. They divide everything, but change the inventory, the durable offsets, repair and collection, multiply the messages of a small fold, and need a drain to reach an existing store. |
| Shards of the engine behind one service | They would divide only the eighth. |
| Writing from the receive buffer | Not built. The copy is 0.18 µs per block, and direct I/O would pad each fragment to 4 KiB. |
| **One owner, relieved by other loops** | Built. No format, record or rule changes. |

## What was built

- **A collection loop** runs mark tasks and the collection of stripes, which reach every store only through requests.
- **Connection loops** receive, decrypt and send, and forward each request to the owner. That costs two wake-ups, so a connection leaves the owner only while it is over 60% busy, and returns below 20%.
  It moves between two frames. Handlers that are still running send their responses after it, so a connection that is never idle moves too.
- **Runs of the index** take the devices in turn. Tables, marks and the manifest stay on the first.
- **Flushes and merges** wait at most 1 s for the manifest, whose save waits for the whole table during a sweep.
- **The sweep** had split a node's scattered partitions into a thousand ranges, each with small reads of every run and two worker calls. A range now spans them, and reads 64 pages of a run at a time.
  Sorting is a counting sort, the filter loops are also compiled for AVX2, and the memtable appends to 256 arrays instead of 4,096.

## Measurements

`bench/store_cost DIRECTORY --rate 1200 --disks 100 --fill-size 12M --retention-seconds 15 --retention-count 4` on ext4, three alternating rounds, in µs per written block. The last column is a build
whose connections always move. A young figure of over 10 probably includes a cycle that growth started.

| | f61fe37c | one thread | four threads |
|---|---|---|---|
| young: the owner's loop | 16.1, 15.6, 8.2 | 12.2, 7.1, 8.4 | 13.5, 5.7, 7.3 |
| ... the other store loops | | | 8.7, 2.7, 3.3 |
| aged: the owner's loop | 45.6, 29.3, 24.3 | 33.1, 25.5, 30.7 | 23.6, 19.0, 16.7 |
| ... the other store loops | | | 25.9, 17.0, 16.9 |
| aged: MB/s of one fully busy owner, computed | 90, 140, 168 | 124, 161, 133 | 174, 216, 245 |

With one thread, the gain is within the noise. Four threads leave the owner about 0.6 of its aged time, and cost about a fifth more in all, at this low load, where the product would not move connections. An idle node takes 67 MiB with four threads and 58 MiB with one.
The two builds did not yet inline the sweep's filter tests into its AVX2 loop.

`local_store_benchmark` with 4 M objects on tmpfs isolates the engine's changes, which were not measured one by one. User time in µs per object, in three alternating pairs:

| | before | after |
|---|---|---|
| put | 0.68, 0.59, 0.45 | 0.41, 0.54, 0.42 |
| mark | 0.031, 0.025, 0.017 | 0.026, 0.020, 0.013 |
| sweep, with all partitions held | 0.113, 0.094, 0.075 | 0.074, 0.091, 0.076 |

In a profile of the aged owner with four threads, the sweep and its scans are about 5%. Waking and being woken are 20%, look-ups and puts 20%, reads 10%, and answering which blocks are marked 5%.

## What failed

`target_clones` on a function with internal linkage left the templates that it uses undefined at link time in Clang 19, so `run_vectorized` dispatches explicitly.

## What is left

- [Helper loops](helper-loops.md) later took the work on runs off the owner, and [paged filters](index-memory.md) bounded the index's RAM.
- **Devices as members** [kept one increasing sequence of pack ids](../../node/decisions/devices-as-members.md#pack-ids) per shard, which the write mark, the pack list and the boundary of old packs assume.
