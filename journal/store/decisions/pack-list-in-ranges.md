# No periodic work follows the number of packs

Date: 2027-01-10. Commit: b4d1febd. Status: current.

**Problem.** A node of 245 TB has one to two million packs. Four kinds of periodic work listed, sorted and rewrote all of them on the store's loop: each publication of the durable offset,
each new epoch, each cleanup after a drop, and the search for victims. `many_packs_benchmark` reproduces that with packs of one object.

| 1 M packs on tmpfs, one run each on a loaded VM; longest loop iteration in CPU time, ms | before | after |
|---|---|---|
| publication of the pack list | 1,602 | 0.4 |
| new epoch | 483 | 0.3; 10 in another run, in which the first put faulted its buffer in |
| cleanup that finds little garbage | 2,504 | 0.1 |
| search for victims among all packs | 1,877 | 1.4 |
| a whole restart of the `LocalStore`, s | 34 | 27, 30 |

## The pack list

| option | verdict |
|---|---|
| One digest of all ids and lengths | A save is constant. But a mismatch does not say which pack is short, and packs that are dead and not yet deleted need an explicit list anyway. |
| A file per range of ids, and a root that names them | Every publication would write two files and sync the directory twice. |
| **The same, with up to 4,096 changes in the root** | Built. A publication writes one file of at most 32 KiB and 16 bytes per range. A store of up to 4,096 packs has no range file. |

When the root overflows, only the range with the most changes is rewritten. Rewriting all changed ranges would delay one publication by a thousand syncs after a compaction.
A range alternates between two file numbers, so the saved root stays valid, and the root has a nonce of each file, so an earlier file of that number is refused.
The pack table records which packs have changed. The list applies those in slices until none is left, so it is still a snapshot: a list without a victim has the pack of its survivors.

## The rest

- **Epochs.** The marks file had the object count of every pack. Only the last pack and the id before it can still grow, so it now has one boundary and at most two counts.
- **Cleanups.** The table keeps the set of packs that are four fifths garbage, and the store's garbage ratio. Only a ratio above the limit lists all packs, in slices, and a worker thread sorts them.
- **The table** is 61 hash maps and a B-tree of ids, so that no rehash moves a million states.
- **Restart.** The plan was to open only the unindexed packs before serving, and to check the others in the background. That needs a state between "serving" and "intact" in etcd.
  Opening every pack takes 27 µs, which meets 60 s up to two million, so a start still finds every missing or short pack before it serves. Cold inodes on a device were not measured.

## What still follows the size

A sweep changes the deletion bitmaps of all packs, and each save of the index manifest first rewrites them: up to 8 KiB per pack. That is device time, not loop time, and [no put waits for it](store-threads.md#what-was-built).
