# The io_uring event loop and RPC

Date: 2027-01-08. Commit: ebcfeaf. Status: current.

A write crosses at least seven sockets and may cost 40 µs of CPU in total. A lone message costs tens
of microseconds in system calls and wake-ups, so the transport's job is to batch without a timer.

## Choices

- **One `io_uring_enter` per turn,** with `SINGLE_ISSUER` and `DEFER_TASKRUN`. `io_uring_setup(2)` says
  that deferred work runs only in an enter with `GETEVENTS`, so the non-sleeping path uses
  `io_uring_submit_and_get_events`; a plain submit would starve a busy loop of completions. The same
  page says that completions beyond the ring's size are kept and that submission may return `EBUSY`
  meanwhile. A test completes 12,000 operations in one turn, against rings of 1,024 and 8,192.
- **Receives poll first** (`IORING_RECVSEND_POLL_FIRST`, `io_uring_enter(2)`) unless the last completion
  reported more data. Its gain was not measured separately. Multishot receive with provided buffers
  was not tried: payloads are slices of the receive buffer and live until the fold, so the buffers
  would not return to the ring.
- **An operation owns its buffers and its descriptor.** Cancellation destroys a coroutine at once, while
  the kernel may still write. The descriptor matters too: an entry that is queued but not submitted
  names only a number, which another thread could reuse for a different file.
- **A ping tells a slow handler from a silent peer.** Closing a connection whenever a call times out
  would fail a collection cycle because of an unrelated call. A cancelled call triggers the ping too:
  hedged requests are cancelled long before they time out, so timeouts alone never reveal a paused peer.
- **No body checksum.** It would be paid twice on each of six copies, for data that the log and the
  store verify end to end. Control messages rely on TLS, or in plaintext on TCP's checksum.
- **TLS through a custom BIO** over `Socket`, so it runs in the simulator and moves between loops.

## Measurements

Process CPU per call in µs, client and server together, over loopback (`micro_benchmarks`). The machine
was oversubscribed, and repeated runs differed by a factor of two, so only large ratios mean anything.

| body | calls per turn | plaintext | TLS, first version | TLS |
|---|---|---|---|---|
| 4 KiB | 1 | 33 to 93 | | |
| 4 KiB | 16 | 4.2 to 7.9 | 50 | 15.5 |
| 256 KiB | 16 | 130 to 203 | 1,869 | 476 |

The first TLS figure was 140 MB/s, while AES-128-GCM alone ran at 3.6 GB/s. The guess was a slow cipher
path; the profile was flat and mostly in the kernel's receive path. `SocketReader` reused a fully consumed
buffer whenever it was as large as the last receive, so it stayed at 512 bytes for ever. Plaintext hid
this, because frames ask for their whole size. It now requires room for more than the last receive.
