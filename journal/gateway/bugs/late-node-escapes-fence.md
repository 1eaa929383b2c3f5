# A second node that returns after its process has written escapes the fence

Date: 2027-01-09. Commit: 957c0d5. Status: fixed.

**Found** by a model testing the gateway's reconnections. A QEMU had a writer and an idle, writable second node. After `disk reconnect` the writer wrote again, and after a forced restore the second node overwrote the disk. 6a6ba3d does the same; after `disk reconnect`, 3ef620d did not.

**Cause.** The writer's first write closes the suspended attachments of its siblings, so the second node returns as the newest attachment.

**Fix.** Three rounds of patches had each guessed which lost connections could no longer return: at a write, at a close, at a further handshake. One invariant replaces those guesses:
*a connection that may be the return of a lost one writes only while the fence of its process and disk holds.*

- A lost connection is missing until its client has closed its socket and a further connection has arrived. Nothing else ends that, except the process's exit.
- While one is missing, or a possible return has not written, every handshake is a possible return, and no file of that process and disk ends.
- A possible return first writes on the writer's attachment, or after resuming that attachment once, which shows that it is not fenced.
- The fence needs only the file, so the attachment [can be detached](../../control/bugs/removed-node-needs-force.md).

The exchange of attachments stays. An owner orders fences by attachment id, so a write that must not fence a migration's destination needs the old id.

| rejected, by reading | why |
|---|---|
| One attachment for all of a process's connections | Request numbers are positions in each replay buffer. It needs an offset per buffer, and a handover that is safe against a kill at every write: more than the exchange. |
| A new attachment that inherits the writer's generation | Owners of older releases would ignore it, and opening it needs etcd. |
| Forgetting a closed socket after a timeout | A paused process would return as the newest writer. |

**Tests.** `test_second_connection_that_returns_after_a_write_keeps_its_fence`, `test_return_on_a_new_attachment_does_not_overwrite_a_newer_writer`, `test_late_reader_of_a_closed_writer_does_not_reach_a_recreated_disk`.

**Cost.** A node that is removed while disconnected stays missing, and so does the socket of a client that connects again before it closes the old one. If the disk is later restored or written elsewhere,
that process cannot write to it again through this gateway. The error says so. A second writing connection's first write costs a resumption, and makes the first connection resume again.
A shared disk needs `--force` while a lost socket is open, even if its process has since written on another connection and closed that.
The attachment file has four more fields, and one more rewrite per connection. Each connection costs two `sock_diag` queries, also at a restart. Speed was not measured.
