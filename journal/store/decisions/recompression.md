# zstd for old blocks that collection copies

Date: 2027-01-10. Commit: 1657547. Status: current.

## Problem

zstd stores a quarter less than LZ4, but [takes three times as long to compress and five times as long to decode](../measurements/zstd.md). In the fold it would add 60 to 88 µs to a request of `mixed`, and lengthen every large write.

## Design

Collection already decodes and hashes every block that it copies out of a stripe. If the stripe is at least `recompression_age` old, it now encodes those blocks with zstd at level 1, once.

| question | built | why |
|---|---|---|
| Which blocks? | Survivors of stripes that are 12 hours old | At an assumed $0.02 per core and hour, and $0.01 per GB and month, 25 µs cost as much as the saved 680 bytes of an 8+3 stripe do in 15 hours. A block that has lived that long is likely to live as long again. With the default retention of 72 h, every stripe with expired blocks qualifies. With a retention of minutes none does. |
| While a code is narrowed? | No | That copies every stripe to restore redundancy, and nothing may slow it. |
| How is the encoding recorded? | By zstd's magic number | No LZ4 block can begin with it, so no locator, manifest or message changes. Nodes write it only from cluster version 3 on. |
| If zstd gains little? | The block keeps its encoding unless a sixteenth is saved. | Every cold read would pay 7 µs for nothing. |
| How many threads? | Two jobs at a time, of 64 blocks | Large writes queue for the same workers. By computation a node recompresses at most 330 MB/s. |

**Blocks that collection never copies keep LZ4:** images, and stripes that stay mostly live. Copying them only for zstd's sake was not built, since a quarter is below the share of garbage that justifies a copy.

## Measurements

Five nodes with 3+2 stripes stored 240 MiB, of which three quarters were trimmed and expired. These are single runs on a loaded machine, after three cycles. Every block was then read back.

| blocks | bytes per block: LZ4; zstd | stored bytes per live byte: LZ4; zstd | µs per block, from `varve_store_recompression_cpu_seconds_total` |
|---|---|---|---|
| the benchmark's programs | 2,206; 1,708 | 0.96; 0.77 | 25 |
| SQLite | 1,755; 1,424 | 0.78; 0.65 | 24 |
| PostgreSQL's log | 1,123; 749 | 0.53; 0.38 | 16 |

By computation, the first row takes 0.81 and 0.64 with 8+3 stripes, or 1.15 and 0.91 when 30% of the stored bytes is garbage. The targets are 1.15 and 1.0, but the second holds only for blocks that have been copied.
No aged cluster of 13 nodes was run.
