# One wait for a sync in each frame of the metadata journal

Date: 2027-01-10. Commit: 4ae8e8c4. Status: current.

## Problem

To tell a [damaged last frame](../bugs/recovery-undoes-confirmed-changes.md) from a torn one, a holder synced the frame and then its position. Every commit of etcd, and so every fold, waited for both.

## Options

| option | outcome |
|---|---|
| write the position later | A busy holder always has an acknowledged frame without evidence. |
| write the position at the same time | A power loss can keep the position and tear the frame. That counts as damage, so a power loss of all nodes could prevent a lossless recovery. |
| write the frame twice in one write | One sync, but a lost write or a truncated file takes both copies. |
| write a copy to the other file at the same time, in one slot | A torn copy destroys the evidence of the frame before it. |
| **the same with two alternating slots** | chosen |

A copy that is durable before its frame is no damage: the reader takes the frame from it. So the loss of the last two frames is now repaired, and that of more is reported. A listing and a frame above 32 KiB still take two syncs in sequence.

## Result

In the simulator, an append takes one write and sync instead of two (`AppendWaitsForOneSync`). A program appended 1,000 frames of 300 bytes, alternately with both versions, three times each, on ext4 of a busy machine:

| device | p50 before, µs | p50 after, µs |
|---|---|---|
| a virtual disk | 1,219, 540, 888 | 333, 345, 462 |
| a loop device that serves one flush of 3 ms at a time | 7,434, 7,220, 7,339 | 6,976, 7,116, 7,122 |

**The second row was a wrong guess:** the two flushes were expected to merge, but the second seems to wait for the first. One flush would need both copies in one file, which a rollback of that file defeats (`NodeThatHasLostItsLastFramesCountsAsMissing`),
or a sync of one file that also covers the other's direct write, which no file system promises. Neither is as safe.

**Cost.** The device still gets two writes and up to two flushes. The file `position` has 68 KiB instead of 4.
