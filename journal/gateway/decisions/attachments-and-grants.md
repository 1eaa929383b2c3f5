# Attachments that outlive their connection, and grants

Date: 2027-01-08. Commit: d6db948. Status: current.

Each fault here was a documented limit, or was reproduced on af1c1a6.

## A stale write to a shared disk

A write waits in a paused relay or gateway, or in the network. Its client closes, reconnects and writes newer data, and the
old write then replaces that. Other disks are safe because the newer connection fences the older one.

| option | verdict |
|---|---|
| The forwarder looks for the end of the stream before it forwards | It can be paused after looking, and behind a full socket buffer the end never arrives. Rejected. |
| Close older connections at a newer writer | Breaks what `--shared` is for. Rejected. |
| Check the client whenever writes of two connections overlap | Needs an interval map, and a writer of a contended block can starve. Rejected. |
| After a newer connection has written, each older one proves once that its client is still connected | Chosen. A client that was connected after the newer connection opened has not been replaced by it. |

NBD has no message that a server may send unasked, and TCP's urgent byte can turn into ordinary data. But every reply starts
with a known magic number, so the server sends one byte of the next reply ahead. An open socket acknowledges it, and a closed
one resets. A delayed acknowledgement makes that take up to 40 ms. The kernel of a relay or gateway would acknowledge for its
paused process, so there the owner sends a frame, which the forwarder answers after the same check of its own client.

Not covered: a client that abandons a write and continues on a connection that was already open; gateways and relays of
0.1.0; and a fifth check without a reply in between, which has no byte left and sees only a reset that has arrived.

## An open past state

The pin died with its server, and the gateway reopened the export by name, which fails once the point has expired. The
attachment now has a random id, under which its pins are stored.

Moving the one pin to the new server would be wrong: a delayed attempt that the gateway has given up would take the pin and
abandon it. So each resumption adds a copy, on condition that its source still exists, and `NBD_CMD_DISC` removes all. Nothing
tells a dead gateway from one that is cut off, so an abandoned pin lasts an hour of cluster uptime. After that the export is
reopened by name and disk id: it can fail, but not return wrong data.

## Closed and idle writers

`NBD_CMD_DISC` also erases the attachment's request number, and the fold omits it from the head. Closed connections therefore
no longer count toward a shared disk's 1,024, and no format changed.

A new owner knows who has written, but not who is still connected. Refusing an unforced restore after every takeover would
refuse "write, close, lose a node, restore", and so would a flag in etcd that is cleared late. Instead the gateway pings idle
owners each second and resumes idle disks too, and the check waits up to 3 s for a writer that has neither resumed nor disconnected.

## Grants

The check returns the disk id. The provider refuses any other, and a relay compares it with the id that the owner reports,
which works with an owner of 0.1.0 too. Grants are read through etcd's log, in batches. One watch per server thread closes
connections whose grant is gone. The command does not wait for that, since a paused node would block every revocation.

A revoked gateway hung because the node closed the connection after the handshake, which looks like any failure. Revocation is
now an alert inside the handshake.
