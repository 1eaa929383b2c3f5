# Attachments, sessions and origins

Date: 2027-01-10. Commit: 1a0eb79. Status: current.

## Problem

Every connection was a new attachment, and the newest could write. A QEMU that reconnected over TCP therefore overwrote a restore or a newer writer, and fenced the destination of its own migration.
On a gateway's Unix socket, about 1,300 lines tried to work out which connection was the return of which, from `sock_diag`, proxy sockets and a timeout of 20 s. Thirteen of the 58 known issues of
de1f7e8 came from these two facts, and about 30 entries in [bugs](../README.md) are fixes of that inference, most of which caused the next one.

No server can tell a return from a new client, since both send the same bytes. The inference failed wherever it concluded that a lost connection would not return.

## Decision

Never conclude that. A connection that has not ended with `NBD_CMD_DISC` may return for as long as its origin exists. The [manual](../../../docs/nbd.md#attachments) has the rules, and
`spec/attachments.pml` checks them, with a mutant for each. The process tracking, the renumbering of replay buffers and the list of fenced direct connections are deleted.

| option | verdict |
|---|---|
| Refuse every connection of an origin that has lost one | The model shows that only this separates two clients of one origin. It also fails every VM at each failure of its node. |
| Accept the handshake and fail the requests, as de1f7e8 did | A migration would fail after its switchover. A refused handshake fails it before. |
| Resume the lost session, as de1f7e8 did | A process can have several connections, which then needed exchanges and renumbering. A new session of the same attachment needs neither. |
| Only named attachments | They need a command per VM, and an audited change costs several etcd commits. They are optional. |

## Choices made while building

- **The log keeps its 64-byte entry.** It has no room for a second id. Records of 72 bytes would have cost every write, and a new version of batches and fragments. Only the entry that raises the fence needs the
  attachment, so that one is followed by a join record. Packing both ids into 64 bits was rejected, since a named attachment has an unbounded number of sessions across owners.
- **etcd lists server threads, not sessions.** With one element per session, n readers of one image would rewrite a record of n elements 2n times: about 5 GB of etcd history at the limit of 16,384 connections (computed, not measured).
  A thread now writes when its first session of an attachment opens and when its last one ends. A loss needs no write: the thread reports it when asked, and a thread that does not know a listed holder has crashed.
- **Other threads are asked.** Without that request, a reader of `NAME@now` that is still connected to another node would block every later one of its origin.
- **All absolute points of a disk share one record.** Otherwise a backup tool without `NBD_CMD_DISC` would leave a key per night and disk. The cost is that, after the name passes to another disk, the origin is blocked for all its points.
- **Handshakes of one origin run one at a time.** The model's handshake is atomic. If a client abandons one and starts another, both could create an attachment, and the second would revoke the lost first, blocking the client's next return.
- **A session that only a newer session of its attachment has fenced can still be resumed,** and read. Otherwise the reading node of a QEMU would fail at the next failover whenever it had reconnected before the writing one.
- **Varve's own clients declare that they never return.** `varve bench`, imports and exports continue as new clients by design. Without the declaration, an interrupted one would block its credential.
- **A secret covers both ids and the attachment's kind.** So a gateway cannot present a joined session as a newer attachment, and `disk detach` needs no list of detached ids: it invalidates the secrets.
- **The server closes after `NBD_CMD_DISC` only once the record shows it,** or after 5 s. Otherwise a crash just after a clean exit would count that client as lost.
- **Nothing is recorded before cluster version 3.** Older nodes would ignore the keys, but a client that returned to one would get an unrecorded attachment, revoke its recorded one, and be refused at its next return.
- **A grant follows its attachment.** An interrupted `disk attach` can leave an attachment without a grant, but never more access.

## Costs

A client without a gateway costs two current reads and a commit in etcd when it opens, and a read and a commit when it closes, unless its thread has another session of that attachment. It cannot open a disk while etcd is down.
A gateway writes a small file per handshake, and syncs it on a TCP port. Reads and writes do nothing more, except for 64 bytes of log with a joined session's first write. Speed was not measured.

A process or TCP origin that has lost a connection is refused after a revocation even if that client has since closed the disk. `disk unblock` or a named attachment ends that.
