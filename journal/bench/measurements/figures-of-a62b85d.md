# The figures of `mixed` at commit a62b85d

Date: 2027-01-10. Commit: a62b85d. Status: recorded.

`bench/production DIRECTORY --erasure-coding --scenarios mixed` alternated between the two commits on an otherwise idle 32-core AMD EPYC VM without AVX-512. Both had a62b85d's load generator. Cells list every run, in order.

| | a62b85d | de1f7e8 |
|---|---|---|
| requests per CPU second | 1,268, 1,282, 1,293, 1,458 | 927, 864, 917, 939 |
| nodes and etcd, µs per request | 630, 626, 619, 549 | 843, 909, 854, 832 |
| ... of which etcd | 47, 48, 45, 46 | 68, 61, 53, 50 |
| gateways, µs per request | 158, 154, 154, 137 | 236, 249, 237, 233 |
| steal, µs per request | 39, 4, 49, 1 | 42, 31, 13, 7 |
| sends per request | 5.49, 5.54, 5.50, 5.49 | 6.73, 7.62, 7.36, 7.38 |
| wake-ups of nodes per request | 3.06, 3.09, 3.03, 3.23 | 2.93, 3.57, 3.23, 3.34 |
| device flushes per request | 0.55, 0.57, 0.56, 0.52 | 0.72, 1.01, 1.02, 1.07 |
| write p50, ms | 3.68, 3.62, 3.78, 3.3 | 3.52, 2.82, 2.82, 2.5 |
| write p99, ms | 10.2, 10.4, 11.6, 8.7 | 45.1, 11.4, 11.4, 10.6 |
| read p99, ms | 6.46, 6.4, 6.91, 5.31 | 15.9, 8.83, 8.96, 8.45 |

The medians give **1.40 times** de1f7e8's requests per CPU second, against a target of 2.5. The last run of a62b85d had the quietest host, and no run of de1f7e8 had one as quiet, so 1,458 is not comparable.

[The series of 6c92919](figures-of-63d0095.md#6c92919-alternating-with-de1f7e8) gave 1.22 times, on a VM where de1f7e8 was 12% faster. a62b85d never alternated with 6c92919.
The changes between them, measured one by one, add up to about a tenth: [the LZ4 encoder](../../store/decisions/lz4-encoder.md) and [earlier hashing](../../disk/decisions/hashing-logged-writes.md) 5% of the nodes' time,
fewer requests to etcd 2% of the total, and [direct appends](../../log/decisions/direct-appends.md) 1 to 2%.

The sends and wake-ups per request have not changed since 63d0095. At this rate a node gets two writes per tick and a gateway one, so hardly anything shares a message, and each step runs with cold caches after a sleep.
Removing coroutines, records and copies from the write and read paths therefore gained almost nothing.
