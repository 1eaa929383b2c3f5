# The NBD server and the gateway

Date: 2027-01-08. Commit: 6d02819. Status: current.

## Problem

The front end has 2 to 3 µs of CPU per 4 KiB write. A stock client must see at most a 1 s pause when its disk's owner is
killed or paused, and each of its writes must be applied once. No client may exhaust a node's memory or delay another.

## Sources

- `doc/proto.md` of NetworkBlockDevice/nbd. A request of length 0 is unspecified, but the server should not disconnect:
  it succeeds here, except block status, whose reply cannot be empty. A write past the end is `ENOSPC`, a read or trim
  `EINVAL`. With forced TLS every option gets `TLS_REQD`, and `EXPORT_NAME` closes. A simple reply is allowed for writes
  even with structured replies, so an acknowledgement is 16 bytes. No error means "retry".
- The report "a stalled write overwrites newer data after the connection is restored" in ydb-platform/nbs. A write waited
  in a retry loop, the client reconnected, resent it and wrote again, and about 6 s later the first copy ran. So a relay
  here never resends, closing a connection cancels its requests, and the only party that resends, the gateway, does so
  under its old attachment and with request numbers.

## The hot path

One loop parses all buffered requests and submits each write from the receive buffer. Every `co_await` in it is behind a
test, so a buffered write creates no coroutine frame. One task per connection acknowledges writes, because they become
durable in order. A read has a task of its own.

CPU per 4 KiB request in µs, on loopback, with 16 connections to one thread whose disk only copies the payload. These
are ranges of three 1 s runs on the 32-core VM at a load average of 14.

| | server | gateway | `NbdClient` |
|---|---|---|---|
| write, queue depth 32 | 0.85 to 0.99 | 2.2 to 2.9 | 1.05 to 1.21 |
| read, queue depth 32 | 0.88 to 1.24 | 2.9 to 3.1 | 0.82 to 1.08 |
| write, queue depth 1 | 8.5 to 9.8 | 18 to 21 | 8.4 to 9.8 |

A bare TCP receive and reply costs 1.2 µs in batches of 16 and 9.4 µs alone on this machine, so what remains is the
kernel. The gateway has two sockets and one copy.

## The gateway is the server over another attachment

| option | verdict |
|---|---|
| A proxy of its own that rewrites cookies | A second parser, with its own limits and errors to test. Rejected. |
| `NbdServer` over an `Attachment` that forwards | Chosen. It costs one copy per write, which also frees the receive buffer. One test suite runs on all paths. |

The interface needed one addition in meaning: the gateway learns late that a write was refused, so `wait_until_durable`
reports that.

## Noticing a failed owner

| option | verdict |
|---|---|
| Reconnect after 300 ms without a reply | An overloaded owner gets every request again, and more load. Rejected. |
| Ping all the time | 2,000 gateways × 20 servers × 20/s is 800,000 pings/s in a healthy cluster. It also misses an owner that answers but is cut off from its log. Rejected. |
| Ping only while a reply is late; ask another node, and keep the connection meanwhile | Chosen. |

The question to the other node is the resumption itself. If the owner is healthy the answer is a redirect to it, and
nothing changes. Pings only decide how often to ask, and how much silence to report. With every request taking 2 s for a
minute, the simulator shows no reconnection and fewer than 25 questions.

In the simulator, with a takeover that ends 500 ms after the failure, the stall is under 600 ms for a killed, paused or
powerless owner, and under 1 s if a second node is paused too or the owner answers pings without progress (10 seeds
each). If only the link between gateway and owner fails, every node keeps naming that owner. The first design would have
waited for the link; the relay flag ends that stall within 1.5 s.

On real processes most failovers took 530 ms, but some took 980 ms. Connections are spread over the server threads, and a
thread without a stream probed the owner, created a stream, and probed again. A resumption now moves to the acquiring
thread first. Longest stall since then, one run each, with `varve bench --rate 10000 --duration 6s --disk-size 16M` through
one gateway, five nodes on tmpfs, at a load average of 34 on 32 cores:

| disks (on the failed node) | killed | paused |
|---|---|---|
| 16 (4 or 5) | 541 ms | 560 ms |
| 1,000 (about 220) | 615 ms | 579 ms |

A relay does not parse, so it cannot know whether a request is outstanding. It watches for 500 ms after any traffic, and
otherwise pings every 4 s.

## Rules

| rule | failure without it | test in `tests/nbd/gateway_test.cc` | with the rule removed |
|---|---|---|---|
| `nbd.resume_attachment` | A resent write is applied twice. | `ResumptionAppliesResentWritesOnce` | fails |
| `nbd.resume_attachment` | A fenced client returns as the newest attachment and overwrites its successor. | `ResumptionKeepsFencedClientFromOverwriting` | fails |
| `nbd.stop_after_refused_write` | Write 5 is refused, 6 is applied, the refusal is lost; resent, 5 is acknowledged without its data. | `RefusedWriteIsNeverAcknowledgedAfterResend` | fails |

The last rule was not in the design: "the last applied number" assumes that numbers are applied without holes. Storing
the refused numbers would have made a refusal a logged write, in a cluster that is full. The price of the rule is one
reconnection per refused write. The server discards input instead of closing, since a reset could drop the refusal each
time.

"Fail the client" first meant closing its connection. But QEMU then reconnects and resends as the newest attachment,
which is the overwrite that fencing prevents. So a failed gateway connection stays open and returns errors.
That error was first `EPERM` for every request. The whole-cluster simulation found a write that got it although the old
owner had applied it before the fence. A write that was sent and not answered now gets `EIO`.

## Memory

A limit per connection alone allows 16,384 × 32 MiB. A limit per thread alone lets eight stalled clients stop all others.
So each connection has 256 KiB of its own, more comes from a pool per thread, and a slow holder is closed after 3 s, but
only while another waits. A payload is received before the disk admits it, so a stalled client holds nothing of the disk.
One leak remained: `SocketReader` kept a 32 MiB buffer for as long as part of the next header was in it. It now shrinks.

## Found by the tests of real clusters

Three rounds of destroying two nodes and repairing them under light load took 72 to 222 s. A busy
node ran two repair batches at a time, however short, and a small cluster has thousands of partitions with a few objects
each. A batch now takes slots in proportion to its length: 32 s against 72 s, one run each, side by side.
