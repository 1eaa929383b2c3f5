# The index within 0.7 GB of RAM per raw TB

Date: 2027-01-10. Commit: 52b80c83. Status: current.

**Problem.** A full node of blocks that compress to a half has 0.64 G records per raw TB, nearly all of them locators. At 3.5 bytes each during a cycle that is 2.2 GB per TB, or 550 GB for a node of 245 TB.
The target of 0.7 GB leaves 1.09 bytes per record.

| bytes per record | before | at the bound |
|---|---|---|
| pack table and fences | 0.34 | 0.34 |
| filters of runs | 1.75, and more for dead entries | 0.43 |
| mark filters | 1.25 | 0.24 |
| marks that wait for their filter | | 0.08 |

## Filters of runs

| option | verdict |
|---|---|
| Six bits per key | With three large runs, a fifth of all look-ups would read a page, and the filters would still take 0.75 bytes. |
| Filters only for the partitions that a node owns first | Which owner is asked depends on the senders' view of its health, and a small store would pay for no reason. |
| Evict the least recently used | Collection searches all partitions evenly, so every filter is recent. |
| **Keep the most frequently used segments** | Built. |

A run has a filter per 256 pages. A look-up that lacks one reads the index page, which costs no more than reading a page of the filter would. Counts that halve periodically select the filters of small runs, and of the third of the
partitions for which the node is asked first. With 10 bits per key in large runs, that third takes 0.42 bytes. `FilterCacheTest` has a third of the segments used three times as often as the rest, and over 95% of them are in memory.

A filter is now sized when its pages are known, so a purge no longer reads the index twice. A run also saves the newest stripe time of its locators, so the puts of new locators need no old filter after a restart either.
Runs of earlier releases keep their whole filter in memory until a merge replaces them. An earlier release rebuilds an index with new runs.

## Marks

| option | verdict |
|---|---|
| A cycle per part of the partitions | Each cycle walks all roots again. |
| Replay the saved marks once per part | That file takes 8 bytes per mark and is dropped on a full device, and peers ask for any partition's filter at any time. |
| **Filters in a scratch file, updated in batches** | Built. It computes to about 20 passes over each filter per cycle, or 0.02 device writes per day. |

The file has no format to keep: its checksums are in memory, and a restart fills it again from the saved marks. It stays allocated between cycles, since a store that has become full could not allocate it.
The partitions that a node owns first get the memory. Stripe collection asks up to three owners whether a block is marked. Only the first healthy one reads its file for that, since the others merely correct false positives.

## What it costs

- **Computed for a full node:** about 40% of the questions of stripe collection read a page, and dropping an old locator at a second or third owner reads a page of each large run instead of one.
- A sweep also holds four filters of one partition, which the bound does not count: 0.05 GB per TB on 200 nodes, and 0.2 on 800. The exact marks of `cluster gc --erase` and the page cache are outside it too.
- A store whose filters fit pays nothing. That is the case up to 124 M records, or up to a quarter full.

`StaysWithinItsBoundThroughACycle` keeps a million records within 1.5 bytes each, memtables included. No store of a dense node's size was built.

**Paging is slow in a small store,** which is why the bound is at least 512 MiB. With six helpers and 7 M records, `aged_store_benchmark` wrote 656 and 465 MB/s without a bound. With 0.43 bytes per record for the filters of runs,
and a few paged mark filters, it wrote 336 and 267 MB/s. With a third of that memory it wrote 91 and 76 MB/s, and marking took 10 of a round's 12 s. A pass then adds about a hundred marks for an open, a read and a write.
At the least real bound a pass adds about 2,000, and on a dense node millions. One run each; the rate at those sizes is not measured.

**A corrected test.** `FullNodeThatStaysDoesNotBlockNarrowing` failed when the simulator's random draws shifted, and for 11 of 24 other seeds. It limited the device before the store had allocated its reserve file, so a compaction
of the only pack fitted by luck. The store now gets that file first, and then has no free byte at all. It passes 40 of 40 seeds.
