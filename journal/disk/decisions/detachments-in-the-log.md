# A detachment is a log entry

Date: 2027-01-10. Commit: 5f85443. Status: current.

**Problem.** The disk's record carried up to 256 [detachments](../../gateway/bugs/many-disconnects-leave-writers.md). They needed etcd, so a direct client's disconnect was lost with its owner during an outage.
Beyond 256, a move waited for a fold.

**Design.** The entry states that a session detached after request number n. It applies only if n is the writer's last number, so it needs no position in the log, and may be repeated.

- It takes no sequence number and no admission. Its run in the backlog names no disk, so a disk may leave before the batch is folded.
- A new owner reads all detachments before the entries, and logs them again. The record names the former stream until those are durable.
- A fold applies a detachment after the writer's last entry. If it writes no such head, as for a held or skipped disk, it first logs the detachment again.
- A disk that has only detachments is handed over like one with entries. An idle one is released after its next fold.
- After `NBD_CMD_DISC` the server ends its output only once the detachment is durable, or after the timeout of a disconnect.

The fold formerly inferred a detachment from the owner's current writers. That would lose one whose session a newer, not yet durable, writer has fenced.

**Rejected.** An entry with a sequence number would appear in the history, and change `disk log` and the numbers of restores. Deferring a detachment while writes are blocked would lose a direct client's at a release.

**Cost.** A disconnect after the writer's last fold causes one more head. Not measured. At version 2 the record still carries detachments, in `src/disk/compat`, and a move with more than 256 is retried after a fold.

**Limits.** In three cases a detachment can be lost, so that a command needs `--force` although the writer has gone:

- The owner fails within one append of a direct client's disconnect.
- The log takes no batch for 1 s before a fold of the other disks, and the owner fails before it does.
- No holder of a stream that has only detachments responds to a new owner within 5 s.
