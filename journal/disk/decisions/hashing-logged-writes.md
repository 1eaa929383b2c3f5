# What a byte costs after the log, and hashing it before

Date: 2027-01-10. Commit: ea8c53b. Status: current.

## Problem

The plan was to rebuild the fold and the put around flat batches. This is the budget of commit b2a8427 under `mixed`, from one profile on a busy machine. A request writes 5.4 blocks on average, and 1% is 5.7 µs.

| share of the nodes' CPU time | `mixed` | writes of 1 MiB, at 10 ms each |
|---|---|---|
| LZ4 compression, with the test for incompressible blocks | 10.0% | 26% |
| decompression in the fold | 1.4% | |
| SHA-256 | 1.3% | 3.8% |
| coding stripes: copies, parity and checksums | 1.2% | 3.6% |
| the rest of the upload thread: TLS, sockets, routing and caching locators | 3.3% | 12% |
| the store thread: fragments, look-ups and locators | about 5% | 23% |
| threads that write and sync files | 2.5% | 8.3% |
| the fold, history and map merges on the server thread | 0.6% | |

Compression was two fifths of it, and got [an encoder of its own](../../store/decisions/lz4-encoder.md). The next item that no format requires was the decompression: the log compresses a block, and the fold decoded it only to hash it.

## Design

If the log has compressed a write of 16 blocks or more, the server hashes it at once, while it is in the processor's cache, and keeps the hashes beside the payload. They are not logged, so a takeover still decompresses.
Such writes are three quarters of the bytes of `mixed`. Smaller ones would leave most lanes of the hash function empty, and are still hashed in the fold.
This adds about 1 µs per block before the acknowledgement, where the encoder saves 3 to 5. The log's budget for compression also limits it.

The fold and large writes now encode their blocks in place, with one allocation per 16 blocks, and the locator cache takes huge pages. Its page faults had been 0.8% with writes of 1 MiB. Neither was measured by itself.

## Measurements

One binary ran in three modes, alternately, on eight cores and tmpfs, while the machine's other cores ran tests. The load was that of `mixed` with 125 disks, for 7 s. The last two modes hash early.

| | liblz4, hashing in the fold | AVX2 encoder | AVX-512 encoder |
|---|---|---|---|
| share of the nodes' samples: compression | 10.8, 10.7, 9.9% | 6.6, 6.1, 6.4% | 4.7, 4.8, 4.6% |
| ... decompression, with that of reads | 2.4, 2.4, 1.8% | 1.4, 1.1, 1.1% | 1.0, 1.2, 1.0% |
| ... SHA-256 | 1.6, 1.5, 1.4% | 1.6, 1.5, 1.6% | 1.5, 1.5, 1.4% |
| nodes and etcd, µs per request | 540, 534, 602 | 530, 554, 667 | 619, 572, 617 |
| the unchanged gateways, µs per request | 89, 91, 104 | 90, 95, 116 | 111, 105, 114 |
| `sequential-writes` for 4 s: nodes and etcd, ms per MiB | 9.5, 9.9, 8.2 | 9.0, 7.9, 8.6 | 7.6, 7.3 |
| ... the unchanged gateways | 0.92, 0.97, 0.74 | 0.99, 0.80, 0.98 | 0.85, 0.73 |

By the shares, the encoder saves 4% of the nodes' time with AVX2 and 6% with AVX-512, and early hashing 1%. **The absolute times of `mixed` do not show that,** because the host's load moved them by more, as the gateways' show.
Divided by the gateways' time, the nodes' without etcd fell by 2% and 8% for `mixed`, and by 12% and 11% for 1 MiB. **The target of 4.0 ms per MiB is missed.**

## Not built

| idea | the most that it could save of `mixed`, by the profile |
|---|---|
| locators as flat arrays of keys, with a message and a routing of their own | 0.5%. Look-ups and locators take about 2.3 µs per block on both sides together, against the prototype's 0.9. |
| receiving fragments into the pack's buffer | 0.2% |
| two stripes in flight, to halve the fold's syncs | 0.4%, and log batches would queue behind twice the bytes |
| a faster keyed checksum for fragments | 0.3%, with a new format |
| hashing writes of 2 to 15 blocks early, in two lanes at 1.4 µs per block | 0.2% |
| a lower threshold for payload stripes | Nothing. A store's commit takes roughly 0.2 ms, and a stripe needs five. That agrees with [the measured break-even at 512 KiB](payload-stripes.md#the-threshold), which was not measured again. |

## The tail latency

In 12 s of a profile, the fold kept a server thread busy for about 1 ms or more some twenty times, and never for much more than 2 ms. That is under 0.2% of the time, too little to move a p99.
Whether its device writes delay the log's syncs could not be measured, since other loads shared the device and the p99 varied from 17 to 170 ms.
