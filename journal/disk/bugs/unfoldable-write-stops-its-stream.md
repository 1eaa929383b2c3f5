# One disk's unfoldable write stopped the folds of its whole stream

Date: 2027-01-09. Commit: 5ca9cb1. Status: fixed.

**Found** by a model following the documented recovery from three lost nodes.

**Symptom.** After a partial write to a lost block, no disk of that server thread was folded, and all their writes stopped at the bound on unfolded data, until the damaged disk was purged.

**Cause.** A fold needs the previous version of a block that is written in part. A stream's log is dropped up to one batch, so one entry that stays keeps all later ones.

**Fix.** Folds skip a disk that has needed a missing object, and its writes wait. Its unfolded entries are copied to a stream of their own, which its record then names as its only fenced stream.
That is the state after a takeover, so no format changes, and an older node can acquire the disk, as one run with each release confirmed. The entries stay readable, and the fold is retried after 1 to 30 s. So nothing is lost if the block returns.
While a node is down, a lost block is only unavailable, which a first version missed and a real cluster showed. That counts once folds have failed for 5 s.
A new owner copies them again, which also releases the log of a live former owner.

| rejected | why |
|---|---|
| Fold the write as a block with the lost hash | If the block returned, reads would omit the write. |
| Fold it as a block that can never be read | It drops acknowledged bytes, and makes a device's temporary absence permanent. |
| Fence the stream | It disconnects the other disks' direct clients, again at each new owner. |

**Tests.** `PartialWriteToALostBlockStopsNoOtherFold`, which had been expected to fail, its twin with a node down, `UnfoldableDiskTest` and `test_partial_write_to_a_lost_block_waits_for_it_and_stops_no_other_disk`.

**Cost.** The damaged disk's writes wait at once, not at the bound. Its entries stay in memory outside that bound. The other disks' folds pause for the copy, and at each retry: for 0.2 s, or for seconds while a node is down.
After a long outage of all holders of a block, the writes of a disk that needed it can wait up to 30 s longer. Not measured.
