# The index survives most changes of devices

Date: 2027-01-10. Commit: 52b80c83. Status: current.

**Problem.** Each change of a node's devices gave its store a new id, and with it deleted the tables, the manifest and all runs. The node then read every pack's footer and inserted every record before it served.
At about 0.5 µs per record that computes to three hours for the 23 G records of a 36 TB node, even if a device was only added. One missing or damaged run had the same cost.

| option | verdict |
|---|---|
| Runs that describe only the packs of their device | A look-up would test the filters of a dozen times as many runs. |
| Two copies of each run | 3% of the capacity, and twice the writes of every merge. |
| Keep the store's id when a device is added | It changes what counts as a loss, for no further gain in the index. |
| **Keep the index under a new id, and rebuild by shard** | Built. |

The runs' checksums were keyed by the store's id, so the identity now has a key of its own. The store keeps its tables and runs if the first directory has an identity, and all identities are equal.
Otherwise the store has run without some directory. It has then forgotten the deletions in that directory's tables, and may have acknowledged puts of the revived objects, which those tables would delete again (`ReturningFirstDirectoryDoesNotUndoAPut`).

A shard that lacks a run is emptied, and refilled from the footers of all packs, eight at a time. Until its entries are in runs the store saves no manifest: a crash then finds the same shards lost.
A saved manifest would name an early first unindexed pack, and the next start would insert the entries of the intact shards again.

| change | index work before the node serves |
|---|---|
| An empty device is added after the first. | none |
| One of D later devices is left out or replaced. | all footers are read; about 1/D of the records are inserted |
| The first device changes, or a device returns. | everything, as before |
| A page is found damaged while the node runs. | everything, as before |

No rebuild was timed on a dense node. The footers of 23 G locators are about 0.5 TB, so even the second row takes many minutes.
