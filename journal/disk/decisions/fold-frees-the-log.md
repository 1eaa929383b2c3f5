# A fold always frees the log

Date: 2027-01-10. Commit: 5f85443. Status: current.

**Problem.** The entries of a disk that needs a lost block were copied to a stream of their own. That [needed log space](../../log/bugs/copy-of-skipped-disk-waits-for-log-space.md), which only the fold could free,
and had its own repair and its own check of failure domains. Restores could also [take the space](../bugs/restores-take-fold-reserve.md) that a failed owner's last writes needed.

**Stored entries.** The owner puts the entries into the store as they are, and lists the objects in the disk's record. The store repairs and spreads them. A new owner loads them before the entries of fenced streams.

- The objects are roots. A cycle marks the blocks to which they refer in a step of its own, beside the streams. Marking them with the owner's stream would miss a disk that moves during the cycle.
- The commit that lists them compares the collection epoch, after marking those blocks.
- The list is in the record, not in the stream's table, since it must follow the disk through handovers. It takes 34 bytes per MiB.

Listing the referenced blocks as roots was rejected: up to 500,000 hashes would enter the cycle's record in etcd.

**Before cluster version 3** an older owner could not load stored entries, so `disk/fold/compat` still copies them to a stream. The first version deleted that copy.
One disk with a lost block then stopped the other disks of its stream during an upgrade, which the previous release would have served. The first fold at version 3 replaces the copy.

**The reserve.** On a full cluster a restore, a resize, a new disk or a snapshot waits while any record names a fenced stream or an owner that does not respond. After 15 s it is refused, with the name of that disk. A replay is refused on a full cluster anyway.
A lower threshold for folds would instead refuse every restore once trims had filled the cluster.

The former test took the reserve with raw puts, which no command can send. `FoldReserveTest` repeats each real command until it is refused, and then requires the fold.
Its first version left one block unfolded, which still fitted without the wait. With 48 blocks, the fold fails without it.

**Cost.** On a full cluster those commands read the catalog and probe the owners. A takeover loads stored entries whole, and holds them twice for a moment. Not measured.

**Limits.** While the store has no space for a skipped disk's entries, they stop their stream's folds.
If the stored entries are themselves lost, their disk cannot be opened and collection is suspended, until the disk is purged. Trims and checkpoints of running owners do not wait for a failed owner's writes.

The guard of restores first tested only `is_full()`, which is false for the minute in which writes await collection. That minute starts anew on each loop, so on a full cluster creations and restores passed. It now holds during that wait too (`CreationLeavesTheReserveWhileWritesAwaitCollection`).
