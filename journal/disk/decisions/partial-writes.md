# Partial writes

Date: 2027-01-08. Commit: 789ce6e. Status: current.

**Problem.** A write that covers part of a block yields a whole new version of it. A guest whose partition starts at
sector 63 touches two blocks with every 4 KiB write, so the fold reads two blocks and stores two: 6.5 bytes per client
byte, against 3.1 for an aligned guest. Database commits of 0.5 to 8 KiB rewrite the last block of their log.
Keeping only the written bytes was expected to halve the stored bytes of unaligned guests. **It raised them by 43%,
so whole versions stay.**

## The alternative

The commit "Keep the bytes of partial writes in their chunk", which the next one reverts:

- An entry carries a **patch** for each block that it covers in part: the bytes, their offset, and the previous version.
  The fold looks that version's hash up, but reads and stores no block.
- The overlay names the result by a patch id in place of a hash, and keeps the patches in memory. A read follows
  the chain down to a stored block, and applies the patches to a copy.
- A checkpoint stores each patched block once, as a whole. Otherwise a read would fetch a chunk per patch, and no chunk
  could ever expire.
- Those blocks appear in no chunk, so collection has to mark every block of every checkpoint, and not only of the oldest.

It passed `varve bench check` on both workloads with 40% reads, after a collection and a restart: 72,000 writes, 48,000
reads and 6,400 restored ranges. Replay and trims are written but were not run. The first version failed its folds: a
checkpoint in the middle of a fold left later patches with a base that no longer existed.

## Measurements

Five nodes on 15 cores of a busy 32-core VM, ext4, a new cluster per run, the two designs alternating.

```sh
varve bench --workload unaligned --disks 4 --disk-size 256M --prefill --rate 15000 --duration 7s --keep  # and 16M
varve bench --workload database --disks 16 --queue-depth 4 --rate 12000 --duration 7s --keep
```

Stored bytes leave out the prefill. The cold reads follow a restart: fio, 4 KiB, 4 disks × QD8 for 1 s, of the
database's log only. At these rates batches are small, so the CPU times only compare the designs.

| workload | | whole versions | patches |
|---|---|---|---|
| unaligned, 256 MiB disks | stored bytes per byte | 6.45, 6.46, 6.50 | 8.93, 9.23, 9.30 |
| | device bytes per byte | 11.4, 11.5, 11.7 | 13.5, 13.8, 13.9 |
| | CPU per write, µs | 272, 238, 264 | 315, 255, 264 |
| | CPU per cold read, µs | 132, 127, 106 | 217, 123, 110 |
| unaligned, 16 MiB disks | stored bytes per byte | 6.20, 6.20, 6.20 | 7.14, 7.06, 7.09 |
| | device bytes per byte | 11.1, 11.5, 11.7 | 12.7, 11.4, 11.6 |
| | CPU per write, µs | 225, 237, 241 | 221, 206, 224 |
| | CPU per cold read, µs | 104, 104, 104 | 117, 112, 119 |
| database; data compresses 2× | stored bytes per byte | 2.02, 2.02, 2.02 | 2.06, 2.04, 2.06 |
| | device bytes per byte | 8.8, 9.0, 8.9 | 8.7, 8.8, 8.7 |
| | CPU per write, µs | 396, 351, 344 | 398, 376, 383 |
| | CPU per cold read, µs; two runs | 117, 106 | 122, 122 |

Both builds copied blocks with a slow loop. One more pair after the commit "Copy bytes with memcpy" gave 230 against
248 µs per write on the 256 MiB disks, and 328 against 331 µs for the database.

**Deduplication.** Sixteen disks got the same 8 MiB, in order, from sector 63. Stored bytes per client byte:

| request size | whole versions | patches |
|---|---|---|
| 4 KiB | 0.44 | 3.32 |
| 128 KiB | 0.22 | 0.31 |

A chunk holds timestamps, so its bytes never deduplicate. The patches' figures are lower bounds, since no checkpoint followed.

## Why it loses

The estimate of half the bytes overlooked the checkpoint, which stores the same data again. Patches pay only where a
block is patched several times between two checkpoints, and an overlay ends at 128 chunks, or 8 MiB. With 1,024 chunks,
in one run of 21 s each on tmpfs:

| workload | stored bytes per byte | against whole versions | objects fetched per cold read |
|---|---|---|---|
| unaligned, 256 MiB disks | 7.92 | 1.23 | 1.2 |
| unaligned, 16 MiB disks | 3.93 | 0.63 | 1.2 |
| database | 1.64 | 0.81 | 1.9 |

That wins on small hot regions, but a server then holds up to 64 MiB per disk where it now holds 2.3 MiB of hashes,
and every attach, failover and restore reads those bytes first. A server has hundreds of disks, and real disks are far
larger than 256 MiB, where the cost tends to 9 bytes per byte. Storing patches in the layers too would reach 3, at
the price of reads of unbounded depth; it was not built.

## The fold's reads

Both designs had a p99 of 0.5 to 1.6 s on the 256 MiB disks, in bursts about 2 s apart. Each fold requested all
its old blocks at once. It now reads 128 at a time per disk. In two alternating pairs at 15,000 writes/s,
p99 fell from 279 and 598 ms to 75 and 166 ms, which is still far from 5 ms. One saturated pair on 16 disks gave 21,800
writes/s before and 25,300 after. The price, not measured, is a limit of 128 blocks per round trip for one disk.
