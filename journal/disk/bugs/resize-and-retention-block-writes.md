# A resize or a change of the retention blocked writes for a whole fold

Date: 2027-01-10. Commit: 3ff248bc. Status: open.

**Found by** a model that read the code while it fixed [the same stall in moves](move-blocked-writes-for-a-fold.md) (KI-132).

**Cause.** Both commands needed a disk without unfolded entries. They folded, blocked the writes, and folded again, which takes the entries of all disks of the stream in order.

**Fixed for the retention.** Writes wait only for one etcd commit. A shorter retention starts its hold at the last folded entry instead of the last one, so the unfolded states keep the former retention. A longer one never needed the fold.
A shortening thus keeps the states since the last fold for up to the age of that fold longer. The test is `ShorterRetentionDelaysNoWriteAndKeepsUnfoldedStates`.

**Still open for a resize,** and `ResizeDelaysNoWrite` is expected to fail. A forced restore also holds the writes of the clients that it is about to fence.

**A reverted fix.** In 2cdaaed3, a resize committed its size in the disk's record, and then entered the log like a write. A later owner that found the record larger than the entries logged it. That passed its tests and delayed no write.
But a model that read it found two possible wrong answers. Neither was reproduced:

- The command could succeed before its entry was durable. The next owner then gave the entry a later time, so a restore to a time just after the reply had the former size. Waiting for the entry is not enough, since a repeated command is answered from the recorded effect.
- The next owner of a disk that `accept-loss` has sealed could log the resize under a lost sequence number.

A second attempt should record the entry's sequence number and timestamp with the size, and drop that record when the disk is sealed.
A fold of one disk ahead of its stream was not built: it does not converge while the disk writes faster than the store takes its blocks.
