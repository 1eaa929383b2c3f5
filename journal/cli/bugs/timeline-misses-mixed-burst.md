# `disk timeline` missed a burst beside compressible writes

Date: 2027-01-09. Commit: 74ef201. Status: fixed.

**Found** by a model testing the operator's tools. While a quarter of a guest's bytes were text, 8 s of encryption were not listed, and the recovery page selected an encrypted state.

**Cause.** A bucket counted only if its mean compressibility was under 15%.

**Fix.** In buckets of up to 0.5 s, the node also sums the incompressible entries, and 64 KiB of them make the bucket part of a burst. A new total in the history would be cheaper to query, but would change its format and not cover existing history.
Such a burst starts at the bucket before its first, without the search for the exact write: that search goes by the majority of bytes, and started late in 5 of 24 runs of the test.

**Test.** `test_timeline_lists_a_burst_beside_compressible_writes`.

**Cost.** The command reads every entry of its range. A guest that always writes some incompressible data shows more and longer bursts, which selects an earlier state.
