# The figures of commit aa17c5d

Date: 2027-01-08. Commit: 085d40f. Status: superseded by [figures-of-ef09c84](figures-of-ef09c84.md).

These are the runs behind [the performance page](../../../docs/performance.md), which has their commands. None was discarded or repeated, and
none had a wrong read or an I/O error. Cells list the three rounds in order.

## Method

One otherwise idle VM: 32 AMD EPYC cores, 128 GiB, Linux 6.18, ext4 on one virtual disk. A round took nine minutes and ran each scenario on a new
cluster of aa17c5d, and then on one of the previous release, af1c1a6. `writes` has 12 s of warm-up and 20 s of measurement.

- `bench/production` gives both the load generator of aa17c5d, and the [timer slack for etcd](../../meta/measurements/etcd-cost.md) that only aa17c5d's unit has.
  In `bench/failover` and `bench/workloads`, each binary generates its own load.
- The host was not quiet. The VM's processors waited for it for 56, 116 and 119 s in the three rounds, and only `bench/production` records steal time per run.
- The runs are too short to judge the backlog, which takes a minute. Growth of a few percent has both signs.

## Production benchmark

CPU time is in µs per request.

| scenario | commit | server | of which etcd | gateways | kernel workers | steal | writes per server CPU second | MiB per server CPU second |
|---|---|---|---|---|---|---|---|---|
| `writes 10000/s` | aa17c5d | 150; 180; 154 | 14.1; 17.5; 14.7 | 74.4; 99.4; 79.1 | 11; 14.5; 11.9 | 0.689; 0.747; 0.565 | 6,671; 5,566; 6,504 | 26.1; 21.7; 25.4 |
| | af1c1a6 | 389; 391; 419 | 42.5; 53.8; 51 | 142; 157; 165 | 44.5; 35.3; 42.1 | 1.93; 249; 27.3 | 2,567; 2,556; 2,386 | 10; 9.98; 9.32 |
| `writes 20000/s` | aa17c5d | 102; 115; 107 | 8.04; 9.07; 8.55 | 55.2; 62.1; 56.3 | 6.5; 7.56; 6.39 | 0.141; 3.58; 0.75 | 9,821; 8,717; 9,379 | 38.4; 34.1; 36.6 |
| | af1c1a6 | 230; 225; 223 | 24.9; 25.6; 24 | 112; 110; 111 | 20.4; 18.9; 20.2 | 5.66; 23.9; 0.986 | 4,355; 4,452; 4,491 | 17; 17.4; 17.5 |
| `writes 37500/s` | aa17c5d | 130; 91; 103 | 11.3; 5.67; 6.78 | 56.2; 42.3; 51.9 | 5.33; 4.41; 4.95 | 19.8; 0.233; 57.8 | 7,665; 10,993; 9,673 | 29.9; 42.9; 37.8 |
| | af1c1a6 | 151; 157; 150 | 14.1; 14.8; 14.7 | 84.8; 90.8; 85.2 | 8.99; 8.39; 8.64 | 1.14; 1.56; 0.652 | 6,608; 6,373; 6,658 | 25.8; 24.9; 26 |
| `database` | aa17c5d | 195; 205; 208 | 8.5; 9.95; 10.3 | 94; 97.7; 99.4 | 12.5; 12.4; 12.9 | 0.162; 0.894; 0.782 | 4,111; 3,901; 3,847 | 42.6; 40.3; 39.7 |
| | af1c1a6 | 266; 315; 227 | 20.6; 26.2; 15.6 | 118; 136; 101 | 17.3; 18.3; 15.5 | 2.64; 0.662; 0.173 | 3,009; 2,543; 3,526 | 31.3; 26.3; 36.5 |
| `mixed` | aa17c5d | 620; 748; 735 | 32.1; 40.4; 42.5 | 230; 266; 257 | 71.1; 64.6; 65.2 | 0.5; 6.14; 1.01 | 1,127; 934; 955 | 47.3; 40.1; 40.3 |
| | af1c1a6 | 1,006; 1,002; 1,153 | 120; 107; 141 | 258; 259; 313 | 59.2; 65.4; 56.1 | 29.6; 3.14; 5.51 | 695; 699; 608 | 29.7; 29.3; 25.8 |

| scenario | commit | writes/s | p50, ms | p99 | p99.9 | backlog growth, % | largest backlog, MiB | device bytes per client byte |
|---|---|---|---|---|---|---|---|---|
| `writes 10000/s` | aa17c5d | 9,961; 10,067; 9,987 | 3.42; 3.62; 3.46 | 7.42; 11; 6.53 | 12; 20.5; 8.96 | 3.96; 0.356; -1.5 | 255; 241; 262 | 4.29; 4.31; 4.15 |
| | af1c1a6 | 10,059; 10,049; 9,943 | 2.24; 6.14; 2.53 | 6.59; 31.5; 13.4 | 9.98; 47.6; 28.2 | -3.43; -1.74; 4.43 | 303; 324; 284 | 6.97; 6.8; 6.81 |
| `writes 20000/s` | aa17c5d | 19,938; 19,993; 19,933 | 3.55; 3.84; 3.81 | 6.91; 8.83; 8 | 9.6; 13.6; 11 | -1.5; 0.479; -1.65 | 241; 272; 271 | 3.93; 3.94; 3.77 |
| | af1c1a6 | 19,990; 20,055; 19,869 | 2.88; 2.91; 2.88 | 9.22; 8.7; 6.78 | 17.7; 12.2; 9.34 | 0.941; 1.55; -0.352 | 373; 367; 353 | 5.8; 5.86; 5.7 |
| `writes 37500/s` | aa17c5d | 37,332; 37,573; 37,150 | 6.21; 4.48; 5.38 | 103; 11.9; 31.7 | 467; 18.4; 55.8 | 3.19; 0.218; -0.462 | 450; 316; 446 | 3.9; 3.59; 3.61 |
| | af1c1a6 | 37,545; 37,305; 37,470 | 4; 4.61; 3.97 | 12; 16.9; 13.1 | 19.2; 26.4; 21.5 | 0.0394; 0.65; 0.874 | 432; 456; 428 | 5.25; 5.33; 5.35 |
| `database` | aa17c5d | 24,886; 22,522; 23,573 | 2.14; 2.3; 2.21 | 7.49; 10.2; 8.83 | 19.2; 24.6; 20.2 | -6.89; -4.69; -6.56 | 357; 429; 373 | 5.45; 5.44; 5.47 |
| | af1c1a6 | 18,570; 14,140; 20,238 | 2.94; 3.84; 2.78 | 8.58; 11.3; 6.85 | 14.8; 16.1; 9.47 | -2.48; 1.23; -1.23 | 460; 460; 479 | 6.58; 6.84; 6.56 |
| `mixed` | aa17c5d | 3,533; 3,487; 3,498 | 1.84; 2.53; 2.21 | 19.5; 28.4; 34.3 | 85; 105; 88.1 | 2.23; 0.77; -1.02 | 264; 283; 257 | 3.64; 3.97; 4.11 |
| | af1c1a6 | 3,504; 3,515; 3,464 | 3.33; 2.56; 5.7 | 27.1; 16; 21.5 | 38.4; 172; 28.9 | -1.61; -2.51; 6.63 | 429; 380; 375 | 4.97; 4.92; 4.89 |

| scenario | commit | reads/s | p50, ms | p99 | p99.9 |
|---|---|---|---|---|---|
| `database` | aa17c5d | 6,246; 5,572; 5,847 | 0.56; 0.6; 0.584 | 3.07; 2.94; 2.98 | 6.66; 6.4; 6.66 |
| | af1c1a6 | 4,675; 3,518; 5,103 | 0.72; 0.912; 0.648 | 3.65; 4.1; 3.58 | 6.4; 7.17; 5.82 |
| `mixed` | aa17c5d | 1,506; 1,496; 1,500 | 0.944; 1.23; 1.07 | 10.6; 12; 19.7 | 85; 100; 86 |
| | af1c1a6 | 1,509; 1,494; 1,485 | 1.36; 1.2; 1.84 | 9.98; 9.6; 12.5 | 14.7; 120; 19.5 |

## Failover

| scenario | commit | requests/s | longest stall, ms | highest latency | p99 |
|---|---|---|---|---|---|
| `kill-one` | aa17c5d | 50,069; 49,996; 48,180 | 15.7; 15.7; 26 | 37.4; 33.4; 304 | 21.8; 21.2; 274 |
| | af1c1a6 | 50,119; 50,172; 50,150 | 16.8; 19.7; 21.3 | 25.5; 120; 125 | 12.5; 95.2; 96.3 |
| `pause-one` | aa17c5d | 49,914; 50,000; 49,920 | 9.49; 18.6; 26.3 | 15.9; 64.1; 116 | 9.6; 44.5; 89.1 |
| | af1c1a6 | 49,962; 50,240; 50,189 | 24.6; 11.5; 17 | 47; 31.7; 52.7 | 32.5; 18.4; 35.3 |
| `kill-owner` | aa17c5d | 50,384; 48,038; 49,972 | 238; 283; 229 | 273; 758; 254 | 225; 696; 190 |
| | af1c1a6 | 49,913; 50,069; 50,042 | 546; 559; 569 | 548; 610; 612 | 475; 573; 549 |
| `pause-owner` | aa17c5d | 50,087; 47,073; 45,291 | 278; 392; 270 | 309; 962; 944 | 221; 934; 885 |
| | af1c1a6 | 50,090; 50,001; 32,770 | 554; 582; 965 | 560; 590; 2,250 | 471; 532; 2,163 |

## Boot storm

| scenario | commit | reads/s | p50, ms | p99 | p99.9 | reads per server CPU second | most objects fetched by a server |
|---|---|---|---|---|---|---|---|
| `boot-storm` | aa17c5d | 1,001,522; 1,011,336; 989,058 | 5.7; 8.45; 260 | 24.3; 221; 655 | 43; 348; 770 | 71,028; 71,495; 68,300 | 2,504; 2,607; 2,544 |
| | af1c1a6 | 1,001,093; 997,892; 1,000,300 | 20.5; 5.38; 16.6 | 94.2; 25.9; 90.1 | 141; 40.4; 137 | 71,877; 73,928; 74,746 | 2,599; 2,553; 2,548 |

## What the runs show

Server CPU per write is 0.39, 0.48 and 0.68 of the previous release's at the three rates, and gateway CPU 0.50, 0.51 and 0.61. A failed
owner's stall is under half. In all of these the two ranges are disjoint. These results are worse, and only the first has a known cause:

- **The p50 of small writes** is 0.9 to 1.4 ms higher, the price of [ticks](../../log/decisions/acknowledgement-path.md).
- **At 37,500 writes/s,** two runs had a p99 of 103 and 32 ms. Both had steal time, and no run of af1c1a6 at that rate had as much. The one pair without
  it gave 91 against 157 µs and 12 against 17 ms, but one pair does not prove that steal time is the cause.
- **The p99.9 of `database`** is higher in every round, at 1.2 to 1.6 times the throughput. The p99 of `mixed` is higher for reads in every round, and for writes in two.
- **After an owner's failure,** three of six runs had a highest latency of 758 to 962 ms although the stall was under 400 ms, and completed only 45,000 to 48,000
  requests/s. So they had not caught up when the run ended, 2.7 s after the fault. One of six runs of af1c1a6 did the same.
- **The boot storm** costs 4% more CPU per read, and its p99 was lower in the first round and far higher in the others. It fills the VM's processors, so a small
  loss of capacity becomes a queue. Lower rates were not run.
