# The block map and history

Date: 2027-01-08. Commit: e828b63. Status: current.

## Problem

Every write must stay restorable for 72 hours at no more than 300 bytes of metadata per 4 KiB, also
under uniform random writes to a 100 GiB disk. Attach, clone and restore must not depend on a disk's
age. A copy-on-write Merkle tree per disk had already been rejected at 1 to 2.3 KB per write, so the
map is a stack of immutable layers. What remained was the filter, the merge policy, and how to know
that a layer is mostly shadowed without reading it.

## Exact extent lists in place of Bloom filters

| option | bytes per random block | zero ranges | range queries |
|---|---|---|---|
| Bloom filter beside (address, hash) pages | 1.25 + 34 (computed) | need a second structure | read all hashes |
| **Addresses in leaves, hashes in pages below them** | 2 + 32 | one extent of any length | read addresses only |

The addresses have to be stored anyway, and delta-coded they are hardly larger than a Bloom filter.
Kept apart from the hashes they are a filter without false positives, paged by the tree itself.
Block status, live bytes and the shadow measurement read 2 bytes per block instead of 34. The lists
are searched in encoded form, with a skip entry per 16 extents. The overlay uses the same lists, at
about 36 bytes per block, so one scanner merges overlay runs, flushes them and merges layers.

A cached look-up with a working set of some hundred megabytes is bound by memory latency in that
skip search. Prefetching its last 64 entries at once, together with a tighter varint decoder, took a
look-up from 6.6, 7.0 and 6.3 µs to 4.5, 5.6 and 4.1 µs (alternating runs; the two changes were not
timed apart).

## Merge policy

A simulation of equal flushes without overwrites gave these writes per entry / deepest stack:

| policy | 170 flushes | 500 | 6,000 |
|---|---|---|---|
| size tiers of 2 | 7.4 / 7 | 8.1 / 8 | 12.1 / 12 |
| size tiers of 4 | 3.7 / 10 | 4.4 / 12 | 6.5 / 18 |
| above 8 layers, merge the smallest adjacent pair | 10.2 / 8 | 25.6 / 8 | 271 / 8 |
| above 8, merge the newest until each layer outweighs all newer ones | 3.9 / 8 | 5.5 / 8 | 7.8 / 8 |
| **above 8, merge the adjacent run whose sizes have the highest entropy** | 3.7 / 8 | 5.2 / 8 | 8.1 / 8 |

Tiers do not bound the depth, and the obvious bounded policy collapses. The last two are equal here.
Entropy was chosen because it needs no ordering of sizes, which clones and restores do not preserve:
it is the logarithmic growth, per byte written, of the layer that holds an average entry.

The limit was 8 at first. That met the target on an empty disk and missed it on a full one, where
merges for shadowed blocks add about 130 bytes per write: 26 M writes retained 317 bytes each. With a
limit of 10 they retain 274. A wrong guess on the way: the excess seemed to come from rewriting the
sequentially written base layers, but aligning dense leaves, so that unchanged regions deduplicate,
moved a 10 M run only from 358 to 357 bytes. Uniform writes change every page. The alignment stays,
because merging four sequential layers now stores less than a quarter of their hashes again.

An image is merged to at most four layers when it is created, and these carry its id. Clones leave
them alone while the image exists, and keep at least six layers for themselves. Layers inherited
from a disk get no such protection, so clones of clones merge like any other stack.

## Shadowed blocks

Counting at each flush would read the leaves of every older layer during a fold. Instead a new layer
records how many blocks it covers, which bounds what it shadows. When the bounds reach a fifth of the
stored blocks, the background merge first counts exactly, from addresses alone. It merges if over a
sixth is shadowed, and otherwise installs only the counts. Once a disk's whole history has expired,
any shadowed block is worth a merge, so an idle disk ends with only its live blocks.

## Time slices

The first version charged estimated costs to a budget. Those constants would drift from the code, so
`TimeSlicer` reads the clock instead. `Runtime::should_yield` does not fit: under load each turn is
already overdue when background tasks run, and they would advance by one hash page per turn.

## Timeline

Intervals and chunks start with running totals, so a bucket is the difference of two positions found
by time. Sixty exact buckets read at most 61 chunks, over three days or over one minute.

## Measurements

`history_benchmark WRITES ENTRIES_PER_FOLD IS_PREFILLED`: one 100 GiB disk, uniform random 4 KiB
writes, store in memory. One run each, on a 32-core EPYC VM that other jobs kept at a load of 50 to 70.
Bytes are what garbage collection retains, and are deterministic. Times are CPU time.

| writes | per fold | disk | bytes per write | fold, µs per write | merge, µs per write | turn p99 / p99.9, µs | cached look-up, µs (layers) | worst cold clone, ms |
|---|---|---|---|---|---|---|---|---|
| 10 M | 16,000 | empty | 153 | 0.49 | 0.66 | 364 / 566 | 4.2 (3) | 31 |
| 10 M | 370 | empty | 176 | 0.53 | 0.74 | 259 / 522 | 4.6 (6) | 10 |
| 10 M | 30 | empty | 249 | 0.84 | 1.17 | 291 / 745 | 6.5 (9) | 2 |
| 10 M | 370 | full | 297 | 0.52 | 1.08 | 277 / 655 | 6.5 (5) | 8 |
| 10 M | 30 | full | 336 | 0.81 | 1.55 | 313 / 764 | 5.6 (6) | 1 |
| 26 M | 370 | full | 274 | 0.54 | 0.99 | not measured | 10.0 (6) | 18 |

A look-up also searches up to five overlay runs. A cold clone with its first look-up took at most nine
store round trips in every run. A full disk with 30 entries per fold misses the target: its layers
start at 1,700 entries, so each entry is merged more often. That table has a limit of 10 layers and 64
chunks per interval; [rewind-and-deployment.md](../../cli/measurements/rewind-and-deployment.md) raises them to 12 and 128.

## Rules

| rule | test | without the rule |
|---|---|---|
| `history.merge_inputs_in_stack` | `AMergeThatARestoreOvertakesIsNotInstalled` | the undone writes come back |
| `history.expiry_requires_uptime` | `AWallClockJumpExpiresNothing` | a retained state is refused |
| A checkpoint's blocks come from the previous one, a chunk or a restore entry | `CollectionModelTest`, which collects after every fold | has no switch; `gc.mark_restore_entries` removes the case that is easy to miss |
| A clone or restore has a checkpoint of its own | the same test, which deletes and expires sources | has no switch: the formats cannot refer to another disk's chunks |

## Sources

Neon's `docs/pageserver-storage.md` and `docs/pageserver-compaction.md`: an in-memory layer that is
rebuilt from the log and flushed at a distance, immutable layers, and compaction at a layer count
(theirs is 10). Not taken: their layers hold every version and a branch reads through its ancestor,
so collection must track branch points. Here versions live in chunks, and a clone lists layers by
hash. Neon also slows writes when compaction lags. Varve does not: a merge costs about 1 µs per
write, and a stack that is briefly deeper only slows look-ups.
