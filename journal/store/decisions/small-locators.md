# Small locators

Date: 2027-01-09. Commit: 076c5ba. Status: current.

**Problem.** A locator took 152 bytes per copy: two pack entries of 40, a record of 24 and an index entry of 48. With three copies, a block
that compresses to 2 KiB was stored 1.92 times at 3+2 and 1.62 times at 8+3. The targets are 1.85 and 1.55.

| option, computed | bytes per copy | verdict |
|---|---|---|
| The footer points at the extents' entries | 112 | Listing a pack would take thousands of reads instead of one. |
| No record | 128 | Not enough by itself. |
| **No record, and an entry omits a repeated stripe id** | 90 | Built. Marks, sweeps, repair and the write mark are unchanged. |
| ... and index entries of 38 bytes | 80 | Pages with a varying entry count, for 0.015 of the ratio. |
| Locators only in the index | about 50 | The index could no longer be rebuilt from the packs, and would need a log of its own. |

The record held the second half of the hash, since 128 bits are too few to deduplicate on. The fragment's manifest has the whole hash, so
a put now has the holder check each duplicate there. That costs a duplicate one more round trip, and one read per fragment instead of one per block.
Repair, scrubs and compaction read no locator from a pack.

A locator still takes 114 bytes if the previous entry is of another stripe, as after a 1 MiB write in a large cluster. The pack table
always counts that size, since too low an estimate would look like garbage and make compaction copy a pack again and again.

## Measurements

500,000 uniform 4 KiB writes on 16 disks of a `cluster up` cluster, one run each. The compressible blocks take about 2,100 bytes, which is
inferred from the difference between the first two rows. Stored bytes include history and maps, but not the index entries that were still
in memory, which add up to 0.03 on five nodes and 0.07 on thirteen.

| | stored bytes per block: before; after | ratio after | computed for 2 KiB, without history |
|---|---|---|---|
| 3+2, compressible | 4,185; 3,989 | 1.90 | 1.83 |
| 3+2, unique | not run; 7,312 | 1.79 | |
| 8+3 on 13 nodes, compressible | not run; 3,236 | 1.54 | 1.53 |

So by computation blocks and locators meet the targets, but **with three copies of history the total is about 4% above them.**
The same runs wrote 3.27 device bytes per compressible client byte before and 3.15 after, and 5.35 per unique byte.
**Both miss their targets, of 3 and 5.** The store accounts for 1.0 and 1.8 of those, and the log, with the zeroing of its new files, for the rest.

## With the coded log

Uniform 4 KiB writes on 16 disks on ext4, one run each, at a load average of over 100, which enlarges batches. Device bytes follow a warm-up of
8 to 12 s, which leaves out the zeroing of log files. The manifests show that a compressible block takes 2,115 bytes.

| | stored per compressed byte | device bytes per client byte |
|---|---|---|
| 3+2, compressible: 20,000 writes/s; 37,500 | 1.88; 1.87 (target 1.85) | 3.06; 2.81 (target 3) |
| 3+2, unique | 1.81; 1.78 | 5.09; 4.65 (target 5, or 4 with the coded log) |
| 8+3 on 13 nodes, compressible, 20,000 writes/s | 1.53 (target 1.55) | not measured after a warm-up |

At 3+2 the payload is 3,525 of 3,955 bytes per block. By computation the manifest adds 57, history 120, and the locators 126 in packs and up to 144 in the index.
The target leaves 388 for those 447, and random writes have no hashes to share. For unique data the store alone writes 1.8 bytes per byte, so 4
needs nearly every batch coded, and a stream's batches reach 64 KiB only from 5,700 writes/s.
