# Points as layer stacks in a chain of manifests

Date: 2027-01-10. Commit: 5f854430. Status: current.

## Problem

The loss of a site lost every disk. One process must save 300 MB/s of changes in under 2 GB of memory, every 30 s, to a bucket that a thief of its credential cannot destroy.
The options below were compared by reasoning and arithmetic; only the chosen ones were built.

## Where the map is

The first design put each round's extents into its manifest, and merged them into maps once a day. 300 MB/s of 4 KiB writes are 6 billion extents a day, so that merge, and every restore, would be an external sort of 2,880 runs.
Instead each point has a stack of sorted layers in packs, and eight or more layers are merged as soon as the oldest is no larger than the rest. Every point is then self-contained, and every operation streams with one page per layer.
The cost is that merges read pages from the bucket, and that a large merge delays its disk's point.

A standby needs the difference between two points, which merges would blur. Each extent therefore keeps the generation that wrote it, and zero extents are never dropped.

## One chain

Separate index objects would need their own protection against a second writer. An index is a manifest instead, so one conditional put orders points, indexes, expiry and the promotion.
The condition alone is not enough: it holds after a delete marker, and after the number has expired. So a commit also lists the versions from its own number.

A pack is named by the next manifest's number, not by the last index. An index takes long to prepare, and packs that are begun meanwhile would otherwise be neither listed nor newer.

Settings are in every header, so no other object needs a lock. [Shards](shards-and-clones.md) came later.

## The cluster's side

The backup is a client of the admin API and of NBD, so it needs neither etcd nor the store's formats. One query lists all heads from the stream tables, and an unchanged hash ends a disk's round.
A group's cut is at the last folded timestamp of its members, not at a fixed 15 s ago, which a new member would not have and which leaves an idle group behind. If that time is refused or the clients are unordered, it is a current cut.

A restore fills a staging disk and clones it, as an import does. No flag on disks is needed to refuse clients, and a label records the standby's progress per disk.

Frames use LZ4, which the project already has. Zstandard was not tried.

## Wrong guesses

- Reading each key's oldest version seemed enough against a thief. But a thief can add and lock a manifest with a high number, and every reader began at the last one. A restore to a time now skips invalid manifests.
- A lost pack failed every later index, and so stopped the renewal of all locks. An index now treats it as sparse, which saves its blocks again.
- The random test found that a failed look-up of a lock was reported as a refused deletion.
