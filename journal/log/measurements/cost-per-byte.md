# Compression, checksums and copies in the log

Date: 2027-01-10. Commit: f61fe37. Status: recorded.

**Question.** The plan was to rebuild the path from the NBD session to the log frame around one buffer per tick. What would that save? Five nodes with TLS ran on tmpfs and four busy cores of a Zen 5 VM, before the new TLS records.

| share of the nodes' CPU time, on the server threads | 4 KiB writes at 15,000/s | `production` at 4,000/s |
|---|---|---|
| kernel: wake-ups, TCP, io_uring, socket copies | 21% | 18% |
| TLS | 9% | 8% |
| LZ4 | 8.5% | 8.6% |
| the event loop and RPC | 8% | 6% |
| the log's code, mostly per batch | 5.2% | 2.7% |
| the disk server's code, whose largest items are first touches of a disk's state | 4.3% | 1.9% |
| checksums | 1.4% | 1.7% |
| copies outside TLS and the kernel | 1.0% | 1.3% |

A write already has no coroutine, timer or allocation of its own on this path. Its compressed payload is copied twice within the processor's cache, once into the arena, and once into each member's frame, with streaming stores.
All of that is 1%, so **the path was not rebuilt.** The number of messages mattered more: see [the classifier](../bugs/overwrites-look-like-a-journal.md) and [confirmations](../decisions/confirming-reads.md).

## An LZ4 encoder with AVX-512

liblz4 mispredicts several branches per match. A replacement for 4 KiB blocks had three nearly branchless passes: a candidate for every position, a greedy selection in four interleaved quarters, and the output.

| blocks | liblz4: µs; ratio | the replacement |
|---|---|---|
| the benchmark's programs | 6.8; 1.823 | 5.3; 1.809 |
| ... with a table of 8,192 entries instead of 4,096 | | 5.3; 1.815 |
| ... inserting every other position, in a table of 2,048 | | about a tenth faster again; 1.733 |
| libLLVM | 8.2; 1.936 | 7.1; 1.913 |
| C++ headers | 8.2; 2.409 | 7.1; 2.362 |

Alternating each second in running nodes, it took 0.71 to 0.81 times liblz4's time, which is 2% of the nodes' time. The guess had been half, but the pass over all 4,096 positions alone took 45% of its time.
**It was rejected,** because it stores 0.8 to 2% more bytes for good.

## Checksums

A coded batch passes through HighwayHash 4.5 times: once whole, four halves at the writer, and three at the members. For one hot disk with incompressible data, that was 6.6% of the nodes' time.

| two pieces of 2 KiB, in the cache | µs |
|---|---|
| HighwayHash, one after the other | 0.45 |
| two interleaved states, with the same result | 0.26 |
| GHASH, which needs a new batch format | 0.16 |

Either would save about 1% of `production`, and neither was built. The two data fragments are now copied instead of multiplied.
