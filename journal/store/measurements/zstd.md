# zstd in the fold, or for survivors

Date: 2027-01-10. Commit: f6504aec. Status: recorded.

The variant for survivors [was built later](../decisions/recompression.md).

**Question.** Should blocks be stored with zstd instead of LZ4, either by the fold or when collection copies them?

**Method.** `lz4 -b1 -B4096` and `zstd -bLEVEL -B4096` on the 98 MB of binaries that `bench/production` writes, in turn, three times each. Times are µs per block of 4 KiB.

| codec | ratio | compression | decompression |
|---|---|---|---|
| LZ4 | 1.95 | 6.8, 7.0, 6.3 | 1.8, 1.9, 1.9 |
| zstd `--fast=1` | 2.23 | 14.5, 14.3, 14.9 | 5.5, 5.2, 5.7 |
| zstd 1 | 2.57 | 21.6, 22.2, 20.1 | 8.5, 8.4, 8.6 |
| zstd 3 | 2.64 | 27.4, 28.5, 24.6 | 9.0, 9.5, 8.2 |

Level 1 stores 24% less than LZ4, and level 3 adds little. The rest is computed from this table; neither variant was built.

| | in the fold | for survivors |
|---|---|---|
| stored bytes | 24% less | 24% less of the blocks that have been copied. Images, and history that expires whole, never are. |
| added CPU time | 15 µs per written block, or 22 where the fold reuses the log's LZ4 payload. That is 60 to 88 µs per request of `mixed`, whose target is 390. | 22 µs per block at its first copy, or at most 10 to 17 µs per written block at 0.45 to 0.75 copies |
| a cold read of 1 MiB | 1.7 ms more | the same, on the oldest data |
| large writes | Their fragments are written before the acknowledgement, so 1 MiB would wait 3.8 ms more. | no effect |

**Verdict.** LZ4 stays. In the fold, zstd would take a fifth of the target for CPU time and lengthen every large write. For survivors it costs about as much per saved byte, off the request path, so that is the better of the two,
but it would double the cost of collection, which already misses its target. It needs no new format field: a zstd frame begins with four bytes that no valid LZ4 block begins with.
