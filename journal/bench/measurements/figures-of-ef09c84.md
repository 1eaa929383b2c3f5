# The figures of commit ef09c84

Date: 2027-01-09. Commit: 40ddf4f. Status: recorded.

These are the runs behind [the production tables](../../../docs/performance.md#production-benchmark), which have their command. None was discarded or repeated.

## Method

One otherwise idle VM with 32 AMD EPYC cores. Each scenario ran on a new cluster of ef09c84 with stripes, and then on one of af1c1a6 with three copies, under
the load generator of ef09c84. A run has 8 s of warm-up and 10 s of measurement, against 12 and 20 in [the previous figures](figures-of-aa17c5d.md), so it says less about the backlog and the p99.9.
Each of three rounds ran `writes` at 20,000 and 37,500/s, then at 10,000/s, then `reads` and `mixed`.

For a few minutes the host took much of the VM's processor time. That began in af1c1a6's `reads` of round 1, covered both `mixed` runs and both runs at 20,000/s of round 2, and ended after
ef09c84's run at 37,500/s. Those runs have the highest p99 of their cells. Cells list the three rounds in order.

## Writes

| | 10,000/s | 20,000/s | 37,500/s |
|---|---|---|---|
| server µs per request | 135; 147; 138 | 103; 118; 90 | 63; 87; 66 |
| ... af1c1a6 | 386; 378; 372 | 216; 209; 214 | 142; 148; 146 |
| of which etcd | 14; 15; 14 | 8.3; 12; 8.1 | 4.6; 7.3; 4.7 |
| ... af1c1a6 | 44; 46; 45 | 24; 34; 23 | 13; 16; 14 |
| gateway µs per request | 63; 71; 65 | 44; 50; 43 | 28; 36; 30 |
| ... af1c1a6 | 133; 138; 136 | 105; 85; 104 | 82; 84; 84 |
| kernel worker µs per request | 12; 13; 12 | 7.6; 9.7; 6.2 | 3.5; 4.8; 3.9 |
| ... af1c1a6 | 45; 43; 41 | 21; 11; 21 | 10; 9.4; 9.1 |
| steal µs per request | 0.2; 0.2; 0.2 | 0.2; 352; 0.1 | 0.1; 238; 0.2 |
| ... af1c1a6 | 0.6; 0.8; 1.1 | 0.3; 675; 0.7 | 0.4; 1.1; 1.2 |
| write p50, ms | 3.3; 3.4; 3.3 | 3.5; 13; 3.4 | 3.7; 17; 4.0 |
| ... af1c1a6 | 2.0; 2.4; 2.5 | 2.7; 18; 2.8 | 3.1; 3.6; 3.6 |
| write p99, ms | 6.6; 7.4; 6.4 | 8.0; 48; 7.2 | 8.0; 52; 8.4 |
| ... af1c1a6 | 5.8; 7.7; 7.1 | 7.2; 50; 6.6 | 7.5; 10; 8.4 |
| write p99.9, ms | 8.6; 11; 8.2 | 12; 84; 9.6 | 11; 78; 10 |
| ... af1c1a6 | 8.7; 11; 10 | 126; 385; 9.3 | 10; 154; 150 |
| MiB per server CPU second | 29; 27; 28 | 38; 33; 43 | 62; 45; 59 |
| ... af1c1a6 | 10; 10; 10 | 18; 19; 18 | 27; 26; 27 |
| backlog growth, % of the rate | 0.0; −0.1; 12 | 0.6; −10; −0.6 | −0.6; 0.9; 1.7 |
| ... af1c1a6 | −5.2; 23; −2.7 | 3.4; −4.4; −1.2 | −2.5; 4.5; −2.3 |
| writes per server CPU second | 7,400; 6,800; 7,200 | 9,700; 8,500; 11,100 | 16,000; 11,500; 15,100 |
| ... af1c1a6 | 2,600; 2,600; 2,700 | 4,600; 4,800; 4,700 | 7,000; 6,800; 6,900 |
| device bytes per client byte | 3.9; 4.0; 4.0 | 3.9; 3.6; 3.4 | 2.9; 3.2; 2.9 |
| ... af1c1a6 | 8.3; 7.9; 8.2 | 6.3; 6.3; 6.3 | 5.5; 5.7; 5.8 |

## With 30% reads

| | `reads` | `mixed` |
|---|---|---|
| server µs per request | 172; 186; 176 | 656; 654; 625 |
| ... af1c1a6 | 251; 243; 256 | 960; 918; 913 |
| of which etcd | 8.1; 11; 8.2 | 43; 37; 37 |
| ... af1c1a6 | 25; 23; 24 | 147; 102; 98 |
| gateway µs per request | 96; 100; 98 | 251; 215; 220 |
| ... af1c1a6 | 119; 118; 121 | 276; 239; 237 |
| kernel worker µs per request | 18; 19; 19 | 50; 72; 68 |
| ... af1c1a6 | 18; 21; 21 | 35; 66; 66 |
| steal µs per request | 0.3; 0.6; 0.6 | 788; 0.9; 0.9 |
| ... af1c1a6 | 39; 0.8; 1.6 | 2,531; 1.1; 1.6 |
| write p50, ms | 2.9; 3.0; 2.9 | 6.8; 2.0; 1.9 |
| ... af1c1a6 | 2.8; 2.3; 2.4 | 27; 2.3; 2.5 |
| write p99, ms | 6.5; 7.4; 6.2 | 27; 9.1; 7.7 |
| ... af1c1a6 | 19; 6.5; 6.5 | 119; 9.1; 9.7 |
| write p99.9, ms | 12; 26; 8.3 | 53; 22; 21 |
| ... af1c1a6 | 27; 10; 9.5 | 160; 67; 15 |
| MiB per server CPU second | 23; 21; 22 | 46; 45; 48 |
| ... af1c1a6 | 16; 16; 15 | 30; 32; 32 |
| backlog growth, % of the rate | 6.5; 0.9; 1.1 | −3.4; −3.4; −1.4 |
| ... af1c1a6 | 0.3; −2.8; 2.6 | 2.3; −4.5; 1.0 |
| writes per server CPU second | 4,100; 3,800; 4,000 | 1,062; 1,069; 1,120 |
| ... af1c1a6 | 2,800; 2,900; 2,700 | 730; 761; 771 |
| device bytes per client byte | 4.0; 4.2; 3.8 | 2.7; 2.9; 3.0 |
| ... af1c1a6 | 5.1; 5.2; 5.2 | 4.8; 4.9; 4.9 |
| read p50, ms | 0.7; 0.7; 0.7 | 2.9; 1.1; 1.0 |
| ... af1c1a6 | 0.9; 0.8; 0.8 | 11; 1.1; 1.1 |
| read p99, ms | 2.8; 3.9; 2.7 | 16; 6.3; 5.7 |
| ... af1c1a6 | 9.0; 4.2; 3.8 | 75; 6.1; 6.5 |
| read p99.9, ms | 7.4; 10; 4.7 | 25; 12; 9.6 |
| ... af1c1a6 | 15; 7.3; 6.5 | 123; 14; 11 |

## Ratios of the medians

| ef09c84 ÷ af1c1a6 | 10,000/s | 20,000/s | 37,500/s | `reads` | `mixed` |
|---|---|---|---|---|---|
| server µs per request | 0.36 | 0.48 | 0.46 | 0.70 | 0.71 |
| gateway µs per request | 0.48 | 0.42 | 0.36 | 0.83 | 0.92 |
| write p50 | 1.37 | 1.26 | 1.10 | 1.21 | 0.81 |
| write p99 | 0.93 | 1.11 | 1.00 | 0.99 | 0.93 |
| device bytes per client byte | 0.49 | 0.57 | 0.52 | 0.76 | 0.59 |

## Commit 343d239

It differs only in the checker and in compaction on a full cluster. The two alternated at 37,500 writes/s on another VM, without steal time.

| | 343d239 | ef09c84 |
|---|---|---|
| writes per server CPU second | 13,529, 13,581, 12,942 | 12,846, 12,599, 12,876 |
| write p99, ms | 8.7, 8.8, 8.8 | 9.2, 8.6, 8.6 |
| device bytes per client byte | 2.9, 2.9, 2.9 | 2.9, 3.3, 3.3 |

## Commit 0dd6c29

It changes collection, the index and the admission of writes. These runs alternated on yet another VM.

| | 0dd6c29 | 343d239 |
|---|---|---|
| writes per server CPU second | 14,452, 13,501, 14,470 | 14,366, 14,376, 14,514 |
| write p99, ms | 9.6, 8.6, 8.5 | 8.8, 8.5, 8.5 |
| device bytes per client byte | 2.9, 3.3, 3.0 | 3.0, 2.9, 2.9 |
