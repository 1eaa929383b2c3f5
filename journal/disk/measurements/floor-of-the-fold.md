# How far the fold is from its floor

Date: 2027-01-10. Commit: 62b1054. Status: recorded.

**Question.** The plan was to rebuild the fold and the put around flat batches, since a prototype paid 0.9 µs per block for look-ups and locators, and Varve 5.5.

**What was built.** `PutOperation` and the look-up route a block by indexes, without ordered maps or comparisons of strings. The choice of stripe groups is cached, where each stripe examined
every member of all 384 groups of 64 nodes. A stripe of up to 256 blocks is coded on the upload thread, which spares two wake-ups.

**That showed no gain.** On 13 nodes, with blocks that compress to almost nothing, the upload thread took 0.97, 1.10 and 0.97 µs per block before, and 1.02, 1.00 and 1.08 after, in alternating runs.
The later build also had larger caches of locators. The sender was already near the prototype's cost, so most of the 5.5 µs must be the receivers'. The cached groups and the inline coding were not measured by themselves.

**What is left.** This is a profile of the workload of `mixed` with 250 disks at half its rate, on tmpfs and four processors of a loaded machine, in steady state.

| share of the nodes' CPU time | | mostly |
|---|---|---|
| server thread | 65% | the log and the sockets; wake-ups 15%, LZ4 6.5% |
| store thread | 13% | |
| workers | 4.8% | LZ4 decompression 1.2%, compression 1.0%, SHA-256 0.9%, checksums 0.7%, parity 0.2%, copies 0.1% |
| upload thread | 2.3% | TLS and sockets; no function of routing exceeds 0.07% |

The whole sending side of the fold is thus 7% of the nodes' time, and nearly all of it is passes over the bytes that the format requires.

| not built | why |
|---|---|
| Hashing a write while the log compresses it | It would save the decompression, 1.2%, and move SHA-256 before the acknowledgement, onto the busiest thread. |
| Coding a stripe in slices that fit the processor's cache, without a copy | The copy, the parity and the checksums together take 1%. |
| One flat buffer per slice instead of a `Buffer` per block | No allocation or release is among the workers' twelve largest functions. |

## A faster LZ4

Compression is the largest single function of a write: 7.5% here, and 27% of a large write. A prototype for blocks of 4 KiB found the candidate of every position without branches, using AVX-512 for the hashes,
and then walked the matches of four quarters of the block in turn. These are µs and bytes per block of the benchmark's programs, on Zen 5:

| compressor | time | size |
|---|---|---|
| liblz4 1.9.4 | 6.9 | 2,105 |
| ... with an acceleration of 2; of 4 | 6.4; 5.4 | 2,197; 2,349 |
| the prototype | 6.0 | 2,124 |
| ... with one walk instead of four; liblz4 in that run | 6.7; 6.0 | 2,123 |
| ... with gathers and scatters; liblz4 in that run | 6.8; 7.5 | 2,143 |

Half of its time is the table's load and store for each position. It was 29% faster on source text. A gain of 1% of the nodes' time does not justify a compressor of our own on the path of all data,
and acceleration trades bytes in the log, the network and the store for about as little.
