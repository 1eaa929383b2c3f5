# Failed folds and restored copies in clusters with older nodes (no loss)

Date: 2027-01-09. Commit: 57f389c. Status: fixed.

**Found** by fault runs and by a model testing upgrades. Both were suspected losses. All runs below had five nodes with three copies: three of af1c1a6, one of them the controller, and two upgraded.

## A fold fails with `no store node has hash`

**Cause.** A cycle of af1c1a6 sweeps what a running fold has stored and not yet published. The fold's commit fails on the epoch, its renewal finds an object gone, and it is redone from the log.
Current cycles have each stream retain those objects first.

**Evidence.** Ten disks took 1,500 writes of 64 KiB per second for 30 to 60 s, and the renewal's error got a prefix of its own.

| run | `cluster gc` in a loop | failed folds of older nodes | of upgraded nodes |
|---|---|---|---|
| 1 | yes | 5 | 1, in the renewal |
| 2 | yes | 5 | 0 |
| 3 | yes | 6 | 1, in the renewal |
| 4 | no | 0 | 0 |

In run 3 no history could expire. After the upgrade had been completed, a cycle found no owner without a referenced object, and a scrub found no missing object and restored no copy.
The older nodes' errors have no prefix, so that theirs are renewals too follows from this result and from the shared code.

**Fix.** The error now says that the objects were unpublished (`RenewalSaysThatTheMissingObjectsWereUnpublished`). `FoldThatLosesTheRaceWithCollectionPutsItsBlocksAgain` covers the race.

## A scrub restores copies at the health `ok`

**Cause.** The older controller cannot sweep upgraded nodes, and warns that they kept their garbage. A scrub copies each record to the owners that lack it, so it returns that garbage to the older nodes.

| state | fewer copies checked than by the first scrub | copies that the scrub restored |
|---|---|---|
| two disks of 16,384 blocks | 0 | 0 |
| one purged | 29,437 | 29,846 |
| both purged, so that nothing is referenced | 58,963 | 59,096 |

In run 3 above, a cycle of the upgraded cluster showed that no referenced copy was missing.

**Not changed.** The copies take the space that they had before the cycle, until the first cycle after the upgrade. Older nodes' scrubs cannot be changed, and [a scrub of only referenced records](../../testing/measurements/fault-runs-with-stripes.md#owners-that-keep-different-garbage) was rejected.
