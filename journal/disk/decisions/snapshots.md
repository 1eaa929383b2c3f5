# A snapshot is a record beside its disk, with a head of one state

Date: 2027-01-10. Commit: ad865ed. Status: current.

**Problem.** Only an image outlived the retention. It has a name in the disks' namespace and no relation to its source, cannot be restored in place, and needs a grant of its own.

| question | options | choice |
|---|---|---|
| What keeps the state? | (a) A hold on the disk's expiry. (b) The disk's head at that time. (c) A new head with one checkpoint. | (c). (a) keeps every later write, and (b) every earlier one in the window. The head has the state's own sequence number, so exports, pins and clones use it unchanged. |
| Where is it recorded? | (a) As a hidden image. (b) In the disk's record. (c) Under `snapshots/<disk>/`. | (c). (a) multiplies the catalog that listings read, and (b) needs the owner and is rewritten at every move. |
| What ends it? | (a) Only its deletion. (b) Also the removal of its disk's record. | (b). Otherwise deleting a disk would free no space, and a purge would leave data behind. |
| Is a group's snapshot an [operation](atomic-operations.md)? | (a) Yes, for uniformity. (b) One transaction. | (b). It changes no disk, so it needs no hold, and 32 records fit. |

A deleted snapshot moves to the key `NAME:ID`. Its end is fixed then, at the later of the retention and the end of any former, longer retention, so lowering the retention first does not destroy it sooner.

The snapshots of one group command share their id. A group restore refuses snapshots of one name with different ids, since they are no cut.

**Not built.** `disk diff` compares two states of one head, so it takes no snapshot.
