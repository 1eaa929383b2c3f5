# Compaction by cost and benefit

Date: 2027-01-08. Commit: 61a7029. Status: current.

## Problem

Compaction ran until 5% of the pack bytes was garbage, and wrote survivors into the pack of the new objects. Once history
expires, overwrites leave a little garbage in every pack, so nearly the whole store was copied in every cycle. The target is
at most 2 extra device bytes per client byte.

## A model

500,000 live blocks, 200,000 in the history, packs of 512, three cycles per retention, and compaction spread over each
cycle. The address of a write is a uniform number to the power of the skew: 3 is the `fleet` workload, and 7.2 sends 80%
of the writes to 20% of the blocks. Each figure is the copies per written block; 10.5 is the whole store in every cycle.

| garbage | survivors | skew 1 | skew 3 | skew 7.2 |
|---|---|---|---|---|
| 5% | mixed with new blocks | 10.5 | 10.5 | 10.5 |
| 5% | apart | 5.2 | 4.4 | 2.9 |
| 30% | mixed | 0.56 | 0.66 | 0.78 |
| **30%** | **apart** | 0.51 | 0.65 | 0.58 |

- The limit is nearly all of the gain. Separation matters when space is short, or the skew high.
- The first model compacted in an instant, and showed no gain from separation at all: survivors that arrive in a burst
  have packs of their own anyway. A paced compaction mixes them.
- Ranking victims by bytes freed per byte copied, times 1, the square root of the age, or the age, gave 0.65, 0.58 and 0.58
  in the last cell and the same within 0.01 at lower skews. The square root stays.

## Design

- The limit is 30%, or half of the space that live objects leave if that is less, and 5% on a full store and for `cluster gc`.
  Packs that are four fifths garbage are always compacted.
- Two packs are open. The write mark is the position in the newest pack, and the index is saved up to a pack id, so a
  second sequence of packs would have broken both. Instead each pack for puts reserves the id before its own for
  survivors, and the two close together. The format is unchanged.
- No write mark covers the survivors' pack, so victims are deleted, about a pack's worth at a time, only after it is closed and saved.

## Fragments

Stripes tolerate their own garbage and copy their own survivors. Compacting the packs of their dropped fragments did both again.
Packs for fragments alone would not help, since neighbouring fragments belong to stripes that die at different times. So a
dropped fragment is freed with `FALLOC_FL_PUNCH_HOLE`, after its deletion is saved. If that saved state is ever lost, recovery
reads one block of each fragment to find the holes. With `--erasure-coding`, at 8,000 writes/s and 15 s of retention, in one run
each, local compaction fell from 0.22 to 0.01 bytes per client byte, and the mean stored bytes from 3,756 to 3,310 MiB. Neither run was level
after nine retentions: they still grew at 28% and 18% of the young cluster's rate. Three copies were level at 4,541 MiB.

## The aged benchmark

`bench/production DIRECTORY --scenarios aged --rates 10000 --retention-seconds 18 --warmup-seconds 3`: five nodes with three copies
on one ext4 disk of a quiet 32-core VM, live data of 2.5 times the history, eight retentions. It is **one run**. Young is the
time before the first write expires, and aged the second half of the run.

| | young | aged | target |
|---|---|---|---|
| growth of the stored bytes, MiB/s | 60.5 | −3.4 | level |
| node µs per write, without etcd | 166 | 216 | 1.25 times; missed, at 1.30 |
| mean of the p99 of each second, ms | 10.3 | 7.8 | 1.25 times |
| device bytes per client byte | 4.23 | 4.48 | 2 more |
| of which compaction copied | 0 | 0.72 | |
| marks per write | 0 | 7.2 | 12 |

The young period follows the prefill, whose remaining work raises its p99 and device bytes, so 0.72 is the better figure for
the extra bytes. The data compresses by half; incompressible data would double it. The 50 µs were not profiled. They pay for
7.2 marks, each swept on three nodes, and for 1.3 copies.

With stripes, 10 s of retention and ten retentions, three clusters ran side by side on one disk of that kind of VM:

| | young | aged |
|---|---|---|
| growth, MiB/s | 55, 33, 33 | 4.6, 4.6, 8.2; the third is not level |
| node µs per write | 169, 186, 179 | 200, 204, 207: 1.10 to 1.18 times |
| p99, ms | 10.3, 9.2, 10.8 | 15.9, 15.9, 17.1: missed |
| compacted bytes per client byte, before parity | 0 | 0.19, 0.19, 0.20 |
| marks per write | 7.9, 4.6, 4.4 | 4.3, 4.2, 4.3 |

Cycles ran in the young period too, so the ratio of CPU time is understated. The cause of the p99 was not examined.

### Where the aged cost is

Later runs had 20 s of retention, nine retentions and 10,000 writes/s, each alone on a rented 8-core VM with one disk. Those machines differ by up to a third, and one
machine by a quarter from minute to minute. The copies of survivors were [pipelined](../measurements/space-under-faults.md) by then.

| variant | runs | node µs per write: young; aged | p99, ms: young; aged | level |
|---|---|---|---|---|
| no cycle in the young period | 6 | 152; 239, 144; 226, 179; 227, 158; 240, 117; 222, 163; 224 | 9.1; 15.9, 8.5; 12.1, 23.4; 20.1, 11.3; 19.6, 6.7; 11.6, 9.8; 15.0 | all |
| later code, one copying worker instead of eight | 2 | 187; 162, 182; 221 | 8.7; 9.3, 12.2; 14.1 | both |
| later code, 3 marks per freed object instead of 10 | 2 | 190; 193, 209; 194 | 11.7; 11.0, 19.8; 11.6 | one |
| later code, no stripe compacted | 2 | 137; 209, 118; 156 | 8.2; 17.5, 7.8; not recorded | no |

Five of the last six runs had a cycle in their young period, so their ratios are too low. The first six are the fair comparison: the CPU time is 1.27 to 1.9 times, with a median of 1.55,
and the p99 0.9 to 1.75 times, with a median of 1.6. **Both miss 1.25.** The extra device bytes were 0.2 to 0.94 per client byte in all runs, within the target of 1.

Copying survivors is not the main cause, since the cost stays without it. It follows the cycles: an interval of 3.5 s with one costs about 300 µs per write, and one without about 180.
In a profile the store's thread gained 40 µs per write, half of it in the kernel, and no function of Varve more than 2.3. A cycle reads every manifest and sweeps three locators
per block, whatever it frees. Fewer cycles lower that: with a third of them the aged cost was 193 µs, against 221 to 240 on the same two machines, and 9% more bytes were stored.
The schedule was not changed, because at full scale that garbage would cost more than the processor time.
