# Packs, index and sweep of a store node

Date: 2027-01-08. Commit: 7d86089. Status: current.

## Problem

A node holds up to 10 G objects and takes 30,000 puts a second. The targets are 3 bytes of RAM per
object, about 2 µs of CPU per put, a restart within 10 s, and 1.3 times the live bytes on disk. A
probe that answers "present" makes the sender omit the bytes, so that answer must stay true through
crashes, sweeps and compaction.

## Sources

- Venti's manual page, `venti(8)` in plan9port, and its notes on the arena layout. Taken: the
  append-only data log is the only primary storage; each arena ends with a directory of its
  blocks; index and Bloom filter can be rebuilt. Left: the fixed array of index buckets, which must
  be sized in advance and rewritten in whole passes, and the single filter, which cannot forget.
- Data Domain's physical garbage collection. The FAST '17 paper was not available; the abstracts and
  claims of US 10108543 and US 10108544 were. Taken: one live vector per cycle instead of reference
  counts, a walk of the index in fingerprint order, selection of containers by liveness, and keeping
  the newest of duplicate copies. Left: the perfect hash vector, which needs a pass over the index
  before marking.

## Index

The options in this table were estimated, not built.

| Option | RAM per object | Why not |
|---|---|---|
| hash table in RAM | 12 bytes or more | RAM |
| buckets on disk | filter only | a random page write per put, or passes over the whole index |
| runs of hash prefixes | as below | every probe, duplicate put and listing must read the pack too |
| **runs of whole hashes** | 1.75 filter + 0.09 fence keys + 0.25 bitmaps | chosen; 48 bytes on disk per object |

- **No tombstones.** An entry names a pack and an ordinal, and counts only while the pack exists and
  the ordinal's bit is clear. Condemning sets a bit in RAM, so it is atomic and needs no space.
  Merges leave out dead entries. A crash can lose bits, which revives only objects whose bytes are
  still there. The bits are saved before each manifest; otherwise an object could be live and have
  no entry, and no sweep would ever find it.
- **16 shards.** A merge holds old and new filter and file at once, which would double both for an
  unsharded index. Merges are size-tiered: in a test of the policy at 10 G objects, an entry is
  written at most 9 times and a shard has at most 20 runs.
- **Searches are exact when they return.** After its page reads, a search looks at the memtables
  and bits again, and starts over if a memtable was flushed. Puts, probes, drops and the sweep then
  act without suspending, so they need no lock against compaction.
- **Memtable.** The first version had one Abseil map per partition. It was expected to cost 0.1 µs
  per put, but cache misses and rehashing were over a fifth of the profile. Per-partition arrays
  behind one table of 4-byte slots, prefetched, changed the user time per put from 1.48, 1.14 and
  1.11 µs to 0.95, 0.75 and 1.01 µs (alternating runs, 4 M objects).

## Packs

- One commit is in flight, written in pieces one after another, so a log write on the same device
  queues behind at most one piece. [The put path](store-put-path.md) has the sizes and measurements.
- A pack closes at 1/32 of the store, between 8 and 256 MiB, so that the space that compaction needs
  is a fixed share of a small store too. The first limits were 64 MiB and 512 open files. At 100 M
  objects most gets then reopened a pack through the blocking pool, and cost 55 µs. With 256 MiB
  and 8,192 files they cost 21 µs. Beyond 2 TiB per node, cold gets pay for reopening again.
- Recovery only reads, so it works on a full device. It never adds a footer.
- Condemning a record after three failed reads was wrong: an outage that three replicas share would
  have condemned every copy, and compaction would have deleted them. Now a failed read counts only
  between two successful reads of the same device.

## Sweep and compaction

- Puts and probes mark a bit per location, not a set of hashes. That is exact, and bounded however
  long an epoch lasts. Marks from the walk go into a Bloom filter per partition, at 10 bits per
  stored object, which exists only during a cycle.
- Victims are ranked by the square root of age, times bytes freed per byte copied, until 5% of the
  pack bytes is garbage. Survivors share the open pack with new objects.
- Reserves do not protect against another user of the device. A ballast file of one and a half packs
  does: compaction truncates it on `ENOSPC`. It shrinks with the store, to nothing.
- The test on a full device found that puts kept failing for a second after compaction, on the
  remembered error of a memtable flush. Compaction now restarts the flush.

## Rules

Each test in `tests/store/local_store_rules_test.cc` passes with its rule and fails without it.

| Rule (`store.`) | Test |
|---|---|
| `sync_before_acknowledging` | `SyncsBeforeAcknowledging` |
| `probe_only_synced` | `ProbesOnlyInsideTheSyncedLength` |
| `sync_recovered_packs` | `SyncsThePacksOfAKilledProcess` |
| `mark_on_put_and_probe` | `MarksEveryPutAndProbeAfterLearningOfTheEpoch` |
| `relocation_keeps_mark` | `KeepsMarksThroughCompaction` |
| `newer_epoch_ends_cycle` | `EndsACycleAtANewerEpoch` |
| `sweep_requires_end_markers` | `SweepsOnlyWithEveryEndMarker` |
| `condemned_is_absent` | `TreatsCondemnedObjectsAsAbsent` |
| `condemn_atomically` | `ChecksMarksAtomicallyWithCondemning` |
| `drop_checks_epoch` | `DropsOnlyInTheExpectedEpoch` |
| `delete_pack_after_copies_are_durable` | `DeletesAPackOnlyAfterItsSurvivorsAreDurable` |

The randomized model test passed 10,000 seeds. With seven rules removed in turn, its 25 default
seeds caught five; they missed `probe_only_synced` and `sync_recovered_packs`.

## Measurements

`bench/store/local_store_benchmark.cc`, on a 32-core VM whose load average from other work was 50 to
78. Times are therefore pessimistic, and the delays of the event loop (p99 of 2 to 30 ms) say little.
CPU is user plus system time of all threads, merges included.

| 100 M objects of 16 bytes, tmpfs | |
|---|---|
| index RAM per object | 2.25 bytes; 3.53 during a cycle; the page cache adds up to 1 GiB |
| restart | 0.23 and 0.31 s |
| put | 2.3 and 2.1 µs, of which 0.6 and 0.5 in the kernel |
| mark; sweep; compaction of half | 0.05; 0.22; 0.9 µs per object |
| random get, index page usually not cached | 21 µs |

| 500,000 objects of 4 KiB, ext4, three runs | user | system |
|---|---|---|
| put | 2.2, 2.0, 2.3 µs | 2.0, 2.0, 1.4 µs |
| random get | 6.8, 6.0, 4.6 µs | 12.6, 15.2, 7.1 µs |

The 100 M runs subtracted the generation of objects by wall time, which understates a put by
roughly 0.1 µs; the benchmark now uses thread CPU time.

A 4 KiB put misses its 2 µs. Beyond the index it pays for a checksum pass, a copy into the aligned
buffer, and pinning that buffer's pages for direct I/O. Untried: registered buffers or huge pages,
and a single pass that copies and checksums.
