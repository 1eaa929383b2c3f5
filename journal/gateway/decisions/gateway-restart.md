# Restarting a gateway without closing its connections

Date: 2027-01-08. Commit: d6db948. Status: current.

Debian 12's libvirt cannot make QEMU reconnect, so every restart of a gateway gave its guests `EIO`.

## Who holds the sockets

| option | verdict |
|---|---|
| Re-executing on a signal | Covers neither `systemctl restart` nor a crash. |
| systemd's descriptor store | Works only under systemd. |
| A keeper process that only holds descriptors | Chosen. The unit needs `KillMode=process`. |

## Where the state is

Serializing it at `SIGTERM` would be a shutdown path that a crash skips. The difficulty of a crash is that a process killed
between `recv` and its next store has lost the count. `recvmmsg` and `sendmmsg` store their counts in user memory inside the
system call, so with that memory shared, the position in both directions is exact. io_uring has no such operation, so
the gateway polls and then makes these calls.

The replay buffer wraps the socket and replaces each cookie with the request's position in the stream. The session is
unchanged, and a replayed write has the number under which the owner may have applied it. A refusal is stored before the next
write is sent, since the replayed write would otherwise count as applied.

Replies are stored whole. Reading again after a crash would save that copy, but could join the halves of two versions of a block.

## Checks and cost

- `varve bench --workload fleet --history` on 30 disks, with the gateway killed every 5 to 90 ms: five runs with 1,438 kills in
  all passed the history checker. At that rate busy disks stalled for up to 11 s, and in one run the load generator's 10 s
  timeout closed five connections.
- The unit, without its user and sandbox settings, under a systemd 252 user instance: one connection kept working through `restart`,
  `SIGKILL`, and `stop` with `start`. QEMU without `reconnect-delay` read its data back after a kill. Both were run by hand.
- Small writes took 50, 52 and 54 µs of gateway CPU without the buffer, and 50, 48 and 55 µs with it. Its copy is 15% of the
  samples of 1 MiB reads.
