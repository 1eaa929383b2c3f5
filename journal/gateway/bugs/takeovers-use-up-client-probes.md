# A gateway closed its TCP client at the fifth takeover of one write

Date: 2027-01-09. Commit: fe36f77. Status: open.

**Found** by a model testing a full log. 6a6ba3d did not close the client, but could [apply a closed client's write late](../../disk/bugs/abandoned-write-surfaces-between-reads.md).

**Symptom.** With three of six nodes down and the others' logs full, the client was disconnected after 22 s. The gateway logged no reason.

**Cause.** Every owner stalled, and the gateway had each one replaced. A new owner does not know which attachments its predecessor opened, so it probes the client. Each probe takes one of the four bytes of the next reply's magic number.

**Fix.** After three probes of a TCP client without a reply, the gateway waits a minute before it has a stalled but responsive owner checked, and after four it no longer does. An owner that fails is still replaced at once. The probes are unchanged, and the gateway logs the reason of a close.

**Second fix.** Once the four bytes are used, the gateway asks the kernel through `sock_diag` whether the client's own socket is still established. That is an exact proof without output, and covers every client on a loopback address,
the only TCP address that a gateway accepts by default. The count of probes is now the number of bytes sent ahead, which survives a restart.

**Open.** Five takeovers of one write still close a client of another host or network namespace, if the owners fail or other clients cause them. A Unix socket has no such limit.

| rejected | why |
|---|---|
| Skip the probe that has no byte | It confirms a closed client. |
| Send more of the header ahead | Only two or three more bytes are the same in every reply. |
| A TCP keepalive as the probe | A closed socket acknowledges it too. Only new data gets a reset. |
| Urgent data as the probe | Linux turns an unread urgent byte into ordinary data when the next one arrives, which would corrupt the stream. |
| Fail the write with a message, instead of closing | A guest takes the error for a failure of its disk, whereas QEMU with `reconnect-delay` reconnects and repeats the write. |
| Skip the probe if no attachment has opened since the last | Opening an attachment would have to write to etcd, and older owners would not. Not built. |

**Tests.** `LocalTcpClientOutlastsAnyNumberOfProbes`, `ProbeWithoutOutputSeesACloseBehindUnsentData`, `GatewayKeepsItsTcpClientUntilTheLogHasSpace`, and `TcpClientOutlastsFiveFailedOwnersOfOneWrite`, which is expected to fail.

**Cost.** If the fourth owner of one write stalls while another node could serve it, the write waits a minute longer. If the fifth does, it waits until that owner recovers or fails.
