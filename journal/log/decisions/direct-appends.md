# Appends without coroutines

Date: 2027-01-10. Commit: ad20f02. Status: current.

**Problem.** The nodes took 540 µs per request of `mixed`, and about 75 µs per 4 KiB write, where the target is 33. The plan was to rebuild a write's path around one table and one payload buffer per tick.

## The budget

These are profiles of b2a8427 on eight shared cores, in percent of the nodes' samples. All rows are on the server threads. In `mixed` they include the reads.

| | `mixed` | 4 KiB writes at 37,500/s |
|---|---|---|
| kernel: sends, receives, sleeping and the rest of io_uring | 21.5 | 18.1 |
| kernel: the log's device | 3.9 | 5.3 |
| LZ4 | 9.2 | 13.3 |
| AES-GCM, and SHA-256 for reads | 3.7 | 3.7 |
| HighwayHash | 1.6 | 2.3 |
| libc, with all copies | 1.6 | 1.4 |
| the code of `log` and `rpc` | 4.9 | 5.2 |
| the code of `nbd` and `disk` | 3.4 | 7.0 |
| the event loop, buffers, containers and allocation | 7.3 | 6.8 |

A batch already was one table and one arena, and a write had no allocation or timer. Copies cannot repay a rebuild. What remained was per batch: an append passed through ten coroutine frames,
two look-ups by address, a timer and a future, and every remote member hashed its payloads again.

## The change

| before | now |
|---|---|
| A call was a coroutine with a timer. | `RpcPeer::start_call` completes a `PendingCall`. `AppendCalls` reuses those, and the sender's one timer expires them. |
| A member's handler was a chain of coroutines that awaited a future. | A **direct handler** copies the batch from the receive buffer into the frame. The commit answers through a `Responder`, and a heartbeat is answered at once. |
| The node's own copy waited for the next loop iteration. | It is a function call. |
| The index allocated each prefix, and read it again to drop it. | A stream's prefixes share allocations of 16 KiB, and the index has their sizes. |
| Three copies took three passes of HighwayHash, and four fragments 4.5. | They take one and three. |

A member still verifies a batch's prefix and sizes. It verifies the payloads' checksums unless the batch came over TLS, whose tag covers the same bytes from the writer's memory to the member's.
So a fault in the writer's memory between its checksum and its encryption is now found only when the batch is read, like one before the checksum. Plaintext clusters, recoverers' copies and the scan of the files verify everything.

## The gain is within the noise

The two commits alternated on a quiet 32-core VM without AVX-512. `mixed` ran with 500 disks, 2 GiB of filled data and caches of 32 MiB. The gateways' code is equal in both, so their time shows the host's speed.

| | c055e3a | ad20f02 |
|---|---|---|
| `mixed`: nodes and etcd, µs per request | 557, 542, 599 | 537, 591, 553 |
| ... gateways | 127, 124, 140 | 124, 139, 128 |
| ... the first divided by the second | 4.39, 4.37, 4.27 | 4.33, 4.25, 4.33 |
| ... write p99, ms | 49.7, 8.0, 8.6 | 7.9, 8.6, 7.9 |
| ... device flushes per request | 0.45, 0.45, 0.46 | 0.47, 0.48, 0.48 |
| 4 KiB writes: nodes and etcd, µs | 80.9, 75.8, 75.0 | 73.0, 82.4, 72.5 |
| ... divided by the gateways' time | 2.92, 2.86, 2.81 | 2.83, 2.81, 2.80 |

**I had expected 4%, and the gain is 1 to 2% at most.** Sends and wake-ups did not change, and flushes rose by 4%, perhaps because the node's own batch now starts the commit barrier's 500 µs earlier.
The profile charges a cache miss to the function that first touches an object, so removing that function may only move the miss. The change stays because it replaces the separate handlers for local appends,
and a pending append no longer holds a task.

## Not built

| idea | evidence |
|---|---|
| Huge pages for the program's code | Switched every 0.5 s in running processes: 1.34 CPU seconds per interval with and without in the nodes, and 0.35 in the gateways. |
| Coding only batches from 256 KiB on | The server threads took 1 to 4% less, within the noise, and the devices and the network get more bytes. |
| Waking the loop only for the last acknowledgement | The same loop must commit and answer its peers' batches, so two nodes could each sleep until the other's reply. |
| Callbacks instead of the session's task that acknowledges writes | Its two resumptions are about 1% of a 4 KiB write. |
| Compressing the whole blocks of unaligned writes in the log | They are a tenth of the bytes of `mixed`, and the fold would have to decompress them: about 1 µs per request, computed. |

What is left is the number of messages, wake-ups and commits per batch, which [only longer ticks reduce](ticks-or-latency.md).
