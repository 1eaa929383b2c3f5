# A cleanly unplugged disk could not be plugged in again until its QEMU exited

Date: 2027-01-09. Commit: 1c92ad5. Status: fixed.

**Found** by a model testing d9d20c9, which caused it. A QEMU had a disk and a read-only node of it, and both returned after a reconnection. The disk was unplugged, restored or written elsewhere, and plugged in again.
It got `EPERM`, even after all nodes had been removed.

**Cause.** A reader never writes, so it stays a possible return, and the writer's attachment is kept. The new node found that fenced, and a failed fence lasted as long as the process.

**Fix.** A failed fence must outlast its connections because a new node may have been counted as the return of the fenced writer. That writer cannot return if the client has closed it.
The file now records that close until the next write. If every attachment of the group that has written has it, the failed fence ends with the process's last connection.

The new node is still refused while the reader is attached, for [the reason of a replacement node](../../disk/bugs/replacement-node-is-bound-to-old-disk.md). The refusal still lasts until the process exits if the closed
connection had only read since its return, or if a reader holds an attachment of a shared disk on which the writer wrote before its return. The gateway then has not seen the writer close.

**Tests.** `test_fence_of_a_closed_writer_ends_with_the_last_connection`, `test_fence_of_a_lost_writer_outlasts_the_close_of_an_earlier_one`.

**Cost.** One more field in the attachment file. After the writer's close, a second writable node has [the open window between two attempts](new-node-takes-writer-attachment.md) also if the restore precedes the added node.
