# A lost block of an unfolded write blocked folds and collection

Date: 2027-01-09. Commit: 872860a. Status: fixed.

**Found by** a model following the documented recovery from three lost nodes.

**Symptom.** A sequential writer's blocks go straight to the store, and only their hashes are logged. After those blocks were lost, the disk's new server could fold nothing,
collection was suspended, and neither the scrub nor the status named a disk.

**Cause.** The fold and the marking of a log retain those blocks, and retried for ever when one was gone.

**Fix.** Both skip a block that every store node has denied having. The entry is folded with its hashes, reads of it are `EIO`, and the check of references names the disk like that of any
other lost block. `retain` cannot tell a lost block from a holder that is down, so a get of each block decides. A fold that fails for one disk, for example at a partial write
to a lost block, now names it.

[The other disks are folded](unfoldable-write-stops-its-stream.md) without it.

**Test.** `LostReferenceTest` in `tests/disk`.

**Cost.** After a failed `retain`, the referenced blocks are read once more.
