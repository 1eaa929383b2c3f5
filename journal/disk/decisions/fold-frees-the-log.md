# A fold always frees the log

Date: 2027-01-10. Commit: 5f85443. Status: current.

**Problem.** The entries of a disk that needs a lost block were copied to a stream of their own. That [needed log space](../../log/bugs/copy-of-skipped-disk-waits-for-log-space.md), which only the fold could free,
and had its own repair and its own check of failure domains. Restores could also [take the space](../bugs/restores-take-fold-reserve.md) that a failed owner's last writes needed.

**Stored entries.** The owner puts the entries into the store as they are, and lists the objects in the disk's record. The store repairs and spreads them. A new owner loads them before the entries of fenced streams.

- The objects are roots. A cycle marks the blocks to which they refer in a step of its own, beside the streams. Marking them with the owner's stream would miss a disk that moves during the cycle.
- The commit that lists them compares the collection epoch, after marking those blocks.
- The list is in the record, not in the stream's table, since it must follow the disk through handovers. It takes 34 bytes per MiB.

Listing the referenced blocks as roots was rejected: up to 500,000 hashes would enter the cycle's record in etcd.

**The reserve.** On a full cluster a restore, a new disk or a snapshot waits while any record names a fenced stream or an owner that does not respond. After 15 s it is refused, with the name of that disk.
A lower threshold for folds would instead refuse every restore once trims had filled the cluster.

Without the wait, the test's restores use up the reserve, but its one block is still folded afterwards. Three nodes then had more free space than the others, for an unknown reason.
So the test asserts that the reserve is left, and that the fold succeeds.

**Cost.** On a full cluster those commands read the catalog and probe the owners. A takeover loads stored entries whole, and holds them twice for a moment. Not measured.

**Limits.** Until cluster version 3, a skipped disk's entries in the owner's own log stop that stream's folds. So they do while the store has no space for them.
If the stored entries are themselves lost, their disk cannot be opened and collection is suspended, until the disk is purged. Resizes and replays do not wait for a failed owner's writes.
