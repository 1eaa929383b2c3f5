# Multi-buffer SHA-256

Date: 2027-01-08. Commit: ebcfeaf. Status: current.

Every written block is hashed once. OpenSSL with the SHA extensions takes 2.8 µs per 4 KiB, 7% of the
40 µs that a write may cost in the whole cluster.

Microseconds per block by blocks per call, libipsec-mb 1.3, on the 32-core EPYC VM while it was busy
with other work (single runs):

| implementation | 1 | 2 | 4 | 6 | 8 | 16 | 20 | 256 |
|---|---|---|---|---|---|---|---|---|
| AVX-512, 16 lanes | 15.3 | 7.6 | 3.9 | 2.6 | 2.0 | 1.1 | 1.6 | 1.1 |
| SHA extensions, 2 lanes | 4.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.0 | 2.1 | 2.1 |
| AVX2 without the SHA extensions, 8 lanes | 25.3 | 12.3 | 6.0 | 4.2 | 3.1 | 3.1 | 3.8 | 3.3 |

A 16-lane pass costs 15 µs however few lanes it uses, so sending everything to the library would make
a lone block five times slower. `compute_hashes` gives it whole passes, plus a remainder of at least 6
blocks. Other sizes go to OpenSSL, since one long history chunk would hold a pass open on one lane.

A second job manager with 2 lanes would save 0.8 µs per block on remainders of 2 to 7. Folds hash
hundreds of blocks per call, so it was left out.

Result, from `micro_benchmarks`: 2.8 µs for one block, 0.96 µs per block at 16, 1.17 µs at 256.

## Two lanes for small batches

Added in commit fdc2a788. Reads and logged writes hash 1 to 32 blocks per call, so in `mixed` a block cost about 3 µs, and SHA-256 was [3.8% of the CPU time](../../bench/measurements/profile-of-mixed.md).
On a Zen 4 VM the order of the implementations is the opposite of the table above. Each figure is the best of 30 trials:

| µs per block, by blocks per call | 1 | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|
| AVX-512, 16 lanes | 18.3 | 9.2 | 4.7 | 2.5 | 1.53 | 1.54 |
| SHA extensions, 2 lanes | 2.5 | 1.22 | 1.24 | 1.34 | 1.21 | 1.22 |
| OpenSSL | 2.3 | | | | | |

Both processors have the same features, so a rule by features is wrong on one of them, and a list of models would age. A process therefore times both implementations once, for 0.4 ms.
The wide one gets the passes that it does faster, and the narrow one the rest. A wrong measurement costs at most the difference between the rows, and changes no result.
