# An LZ4 encoder for blocks

Date: 2027-01-10. Commit: f26de37. Status: current.

## Problem

liblz4's compressor was the largest function of the nodes: 9.5% of their time in `mixed`, and 25% with writes of 1 MiB. It takes 10 µs per block there and 7 in a loop,
because it mispredicts several branches for each of a block's 250 matches. Two earlier replacements ([first](../../log/measurements/cost-per-byte.md), [second](../../disk/measurements/floor-of-the-fold.md))
looked up all 4,096 positions, took 0.7 to 0.9 times as long, and stored 1 to 2% more. Both were rejected.

## Design

The result is an ordinary LZ4 block, so no format changes and liblz4 still decodes it. Two findings of a scalar model made the difference:

- **A third of the positions suffice,** if the contents select them. Both sides of a match then have their samples at the same offsets, and one comparison extends the match in both directions.
- **A better selection repays the missed matches.** All candidates are measured independently, so a match can yield to the next one that begins within a byte. liblz4 must decide before it knows the next.

| model; size against liblz4's on the benchmark's programs | samples per block | size |
|---|---|---|
| all positions, greedy | 4,085 | −0.1% |
| all positions, yielding to the next match | 4,085 | −4.6% |
| half of the hash values: greedy; yielding | 1,890 | +2.8%; −1.5% |
| three eighths of the hash values | 1,515 | +1.5% |
| **the second byte is a local minimum** | 1,498 | −0.9% |
| the second byte is a local maximum | 1,326 | +0.2% |

Local minima are spaced more evenly than hash values, and every periodic pattern has one. `base/lz4_passes.h` runs seven passes over lists of 16-bit values, and is compiled for AVX2 and for AVX-512 VBMI2 (Ice Lake, Zen 4 and later).
Other processors, and inputs of other sizes, keep liblz4. So does the simulator, since a seed must give the same run on every processor.

The passes take about the same time on any block, whereas liblz4 is fast on few, long matches. So a block goes to liblz4 if half of the 32 samples that test its compressibility repeat a single byte.
Among the blocks below, liblz4 took 4.3 µs with 12 to 15 such samples, and 1.4 with 16 to 19. The AVX2 encoder took 4.1 and 3.2.

## Measurements

These are 4,000 random blocks of each kind, in the processor's cache, with the encoders alternating every 16 blocks on a loaded Zen 5 VM. The times of both encoders include the choice of liblz4, and the sizes do not.

| blocks | liblz4: bytes; µs | AVX2: size; µs | AVX-512: size; µs | liblz4 with an acceleration of 2; of 4: size |
|---|---|---|---|---|
| the benchmark's programs | 2,202; 7.3 | −0.2%; 4.3 | −0.2%; 3.0 | +4.3%; +11% |
| `/usr/lib` | 2,108; 6.8 | −1.0%; 4.3 | −1.3%; 3.0 | +4.7%; +14% |
| C++ headers | 1,628; 6.7 | −2.1%; 4.3 | −3.0%; 2.8 | +5.1%; +16% |
| SQLite, with a table of Debian's packages | 1,760; 6.0 | −0.2%; 4.2 | −0.9%; 2.7 | +5.5%; +18% |
| Debian's list of packages | 2,025; 5.4 | 0.0%; 3.6 | −0.7%; 2.3 | +5.2%; +17% |
| PostgreSQL's log under pgbench | 1,143; 3.6 | −1.7%; 3.3 | −2.8%; 2.6 | +2.9%; +6% |
| pgbench's tables | 852; 1.9 | −2.1%; 2.1 | −2.4%; 1.7 | +2.2%; +6% |

In running nodes, compression fell from [10.5% of the time to 6.4% with AVX2 and 4.7% with AVX-512](../../disk/decisions/hashing-logged-writes.md#measurements).
Without that choice, pgbench's tables took 4.5 and 3.3 µs. Decoding is up to 9% faster, since there are fewer matches. An acceleration of 4 saved at most 30% of liblz4's time.
No processor that lacks AVX-512 was measured. liblz4 decoded both encoders' results for 977,000 blocks of `/usr`, and for 277,000 inputs of the fuzzer under ASan.

| tried | result |
|---|---|
| lanes of 32 bits, and a scalar loop that writes the output | 0.5 to 0.6 times liblz4's time, against 0.41 to 0.50 |
| the first occurrence as the candidate, which needs no cleared table | up to 4% larger |
| loading eight slots before storing any | no faster, and up to 39% larger |
| stronger hashes; a table of 8,192 slots | no smaller; 0.2% smaller |
| skipping a long match that ends within the previous one | 1% larger: the rest of a run of zeros then has no sample |
| only two samples per run of one byte | With AVX2, which keeps 8 samples of 16 positions, a test lost both, and so the whole block's compression. |
| a format of our own, with 12-bit distances | Not built. By computation it is 8% smaller, but every reader would depend on it for good. |
