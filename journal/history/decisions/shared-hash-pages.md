# The same upgrade on many disks

Date: 2027-01-09. Commit: 033f8e2. Status: current.

**Problem.** An upgrade on 64 disks stored its blocks once, but 2.7 times the bytes of one disk in all. The target is 1.2. A collection freed none of
the difference: it was each disk's chunks, with 32 bytes per block in three copies. A chunk also has times and addresses, so no two are equal.

| option | verdict |
|---|---|
| One hash page per large write | Not built. It shares only what guests split into the same requests, as the benchmark does. |
| Pages that are cut by content, for every sequential write | Not built. Attaching a disk would read up to 2,048 objects instead of 32, and marking 60 times as many, also for data that never repeats. |
| ... only if the server thread has seen the page before | Not built. Each thread's first disk stays unshared, which computes to 0.12 to 0.24 more. |
| **... only for blocks that the put found stored, claimed, or twice in itself** | Chosen. A table of 512 KiB per node remembers those. New data is stored exactly as before. |

Pages have 32 hashes on average. A reference costs 34 bytes, and the two ends of a chunk match no other disk's, so pages of half or twice
that length compute to more. A put learns of duplicates from its look-up for stripes, so a cluster that never had stripes shares no pages.

## Measurements

Five nodes on tmpfs, 64 MiB per disk over 32 s, of data that compresses 2×. Cells are stored MiB after the last fold, and after `cluster gc`.

| | before | after | times one disk |
|---|---|---|---|
| one disk | 58.9, 59.2 | 58.9, 59.2 | |
| 64 disks, requests of 128 KiB at the same addresses | 159.4, 159.6 | 70.0, 70.6; 69.7, 70.3; 69.8, 70.4 | **1.19** |
| 64 disks, each at its own address and in random sizes of 4 to 252 KiB | not run | 72.2, 72.9; 73.2, 73.8; 72.0, 72.7 | **1.22 to 1.25** |
| `varve bench --workload upgrade`, whose open loop lets the fastest of 64 disks write 13% more distinct blocks: 1 disk; 64 | 62; 163, [earlier](../../disk/measurements/fold-cost.md) | 59.4, 59.7; 78.2, 79.0 | 1.32; 1.17 per distinct block |
| 300 MiB, which includes a checkpoint: 1 disk; 8 disks; 8 at their own addresses | not run | 282; 292; 329 | |

What remains is about 3.6 bytes per block, disk and copy. By computation, 1.1 are references, 1.3 the ends of chunks, 0.35 the entries' times and
addresses, and the rest heads and the pages themselves.

## Limits

- **A checkpoint shares its pages only among disks that have the data at the same addresses,** because a look-up finds a layer's page by division.
  Otherwise each disk's map takes 96 bytes per block once its interval closes. The last row computes to about 2.4 times for 64 such disks.
  Sharing those needs layer pages of varying length, which would slow every cold look-up.
- Sequential runs of under 64 KiB are not shared, so an upgrade of small files gains less. No real package upgrade was measured.
- Attaching a disk that has such pages takes one more round trip, and marking reads each page once per disk. Neither was timed.
