# The figures of commit 467b8f8a

Date: 2027-01-11. Commit: 467b8f8a. Status: recorded.

These are the runs behind [the performance page](../../../docs/performance.md#production-benchmark), which has their commands. They had an otherwise idle 32-core AMD EPYC VM without AVX-512, and began with c9a4ca6.
Both builds had the newer load generator. No run was discarded, and cells list them in order. The VM's cores waited for the host for 3, 5 and 15 s in the runs of 467b8f8a, and for 4, 3 and 2 s in those of c9a4ca6.

**Two figures are clearly worse in every run:** the write p99 of `unaligned`, and the device bytes of `reads`. Those of `mixed` and `unaligned` are slightly higher. The causes were not isolated.

| scenario | metric | 467b8f8a | c9a4ca6 |
|---|---|---|---|
| mixed | requests per CPU second | 1,489; 1,522; 1,362 | 1,521; 1,400; 1,474 |
|  | server µs | 533; 519; 588 | 535; 577; 549 |
|  | gateway µs | 139; 138; 146 | 122; 138; 130 |
|  | steal µs | 1.25; 0.751; 6.16 | 0.417; 0.751; 0.75 |
|  | writes/s | 3,513; 3,491; 3,535 | 3,677; 3,515; 3,506 |
|  | write p50, ms | 2.94; 2.62; 2.62 | 4.16; 3.23; 3.14 |
|  | write p99, ms | 43.5; 42.5; 8.83 | 3,047; 14.7; 8.13 |
|  | write p99.9, ms | 69.6; 84; 12.9 | 3,473; 42.5; 15.2 |
|  | reads/s | 1,494; 1,495; 1,497 | 1,512; 1,508; 1,500 |
|  | read p50, ms | 1.3; 1.2; 1.28 | 1.71; 1.15; 1.14 |
|  | read p99, ms | 13.7; 9.22; 5.7 | 2,392; 7.42; 4.93 |
|  | longest stall, ms | 79.5; 103; 19.6 | 2,837; 51.5; 22.6 |
|  | device bytes per client byte | 2.73; 2.67; 2.73 | 2.66; 2.42; 2.45 |
|  | sends per request | 5.49; 5.59; 5.62 | 5.2; 5.77; 5.65 |
| mixed-heavy | requests per CPU second | 1,889; 1,784; 1,811 | 1,377; 1,820; 1,632 |
|  | server µs | 412; 435; 428 | 604; 431; 503 |
|  | gateway µs | 117; 126; 124 | 122; 119; 109 |
|  | steal µs | 1.38; 11.4; 3.99 | 2.57; 0.706; 2.04 |
|  | writes/s | 10,841; 10,585; 9,973 | 8,925; 10,526; 8,395 |
|  | write p50, ms | 5.12; 5.57; 7.62 | 35.3; 4.8; 2,097 |
|  | write p99, ms | 182; 28.9; 1,065 | 4,588; 18.2; 10,748 |
|  | write p99.9, ms | 504; 112; 1,507 | 6,357; 92.2; 11,534 |
|  | reads/s | 4,590; 4,530; 4,408 | 3,960; 4,506; 3,526 |
|  | read p50, ms | 1.66; 1.79; 2.53 | 5.38; 1.54; 1,966 |
|  | read p99, ms | 156; 9.98; 524 | 4,162; 7.81; 10,486 |
|  | longest stall, ms | 301; 212; 486 | 4,689; 115; 1,921 |
|  | device bytes per client byte | 2.41; 2.57; 2.52 | 2.78; 2.47; 2.64 |
|  | sends per request | 3.98; 4.39; 4 | 4.17; 4.43; 3.47 |
| writes | requests per CPU second | 10,385; 10,148; 8,928 | 9,177; 10,491; 10,036 |
|  | server µs | 68.6; 70.7; 81.5 | 80.3; 68.7; 71.7 |
|  | gateway µs | 27.7; 27.8; 30.5 | 28.7; 26.6; 27.9 |
|  | steal µs | 0.114; 0.0379; 0.462 | 0.417; 0.152; 0.114 |
|  | writes/s | 37,354; 37,541; 36,982 | 37,798; 37,240; 37,347 |
|  | write p50, ms | 3.97; 3.94; 4.48 | 4.16; 3.94; 4 |
|  | write p99, ms | 8.96; 8.06; 15.5 | 9.6; 8.58; 8.06 |
|  | write p99.9, ms | 11.8; 10.4; 47.1 | 24.8; 10.9; 10.1 |
|  | longest stall, ms | 15.1; 13.6; 97.2 | 72.8; 14.6; 12.3 |
|  | device bytes per client byte | 3.54; 3.53; 4.28 | 4.16; 3.5; 3.54 |
|  | sends per request | 0.503; 0.494; 0.553 | 0.524; 0.503; 0.493 |
| reads | requests per CPU second | 4,179; 3,539; 3,569 | 3,947; 4,033; 3,590 |
|  | server µs | 169; 196; 201 | 180; 178; 198 |
|  | gateway µs | 70.6; 86.6; 78.9 | 73.6; 70.1; 80.3 |
|  | steal µs | 0.214; 0.358; 1.01 | 0.215; 0.212; 0.504 |
|  | writes/s | 14,088; 13,983; 13,840 | 13,968; 14,177; 13,878 |
|  | write p50, ms | 3.39; 3.23; 3.39 | 3.74; 2.94; 3.2 |
|  | write p99, ms | 23.8; 7.04; 9.86 | 25.1; 6.14; 6.98 |
|  | write p99.9, ms | 31.5; 9.47; 16.6 | 39.9; 7.81; 11.8 |
|  | reads/s | 6,013; 6,017; 5,933 | 5,962; 6,123; 5,961 |
|  | read p50, ms | 0.928; 0.928; 0.976 | 1.14; 0.848; 0.976 |
|  | read p99, ms | 6.85; 2.91; 4.1 | 13.2; 2.62; 3.26 |
|  | longest stall, ms | 34.4; 10.9; 76.1 | 69.6; 9.44; 15.6 |
|  | device bytes per client byte | 4.16; 4.84; 4.78 | 3.17; 3.35; 3.3 |
|  | sends per request | 2.73; 2.81; 2.76 | 2.78; 2.89; 2.76 |
| database | requests per CPU second | 4,496; 4,406; 4,221 | 4,365; 4,301; 4,391 |
|  | server µs | 163; 166; 173 | 167; 172; 167 |
|  | gateway µs | 59.3; 60.9; 64.3 | 62; 60.7; 60.5 |
|  | steal µs | 0.188; 0.14; 0.245 | 0.356; 0.296; 0.0933 |
|  | writes/s | 25,109; 25,226; 24,266 | 27,013; 23,729; 25,751 |
|  | write p50, ms | 2.02; 1.95; 2.08 | 1.86; 2.24; 2.02 |
|  | write p99, ms | 6.66; 7.49; 7.55 | 6.91; 7.42; 6.59 |
|  | write p99.9, ms | 14.5; 14.1; 18.4 | 12.4; 13.6; 12.7 |
|  | reads/s | 6,217; 6,290; 6,056 | 6,746; 5,936; 6,359 |
|  | read p50, ms | 0.76; 0.76; 0.784 | 0.744; 0.744; 0.704 |
|  | read p99, ms | 3.3; 3.17; 3.3 | 3.1; 3.33; 3.14 |
|  | longest stall, ms | 213; 242; 210 | 208; 200; 158 |
|  | device bytes per client byte | 4.54; 4.49; 4.58 | 4.8; 4.87; 4.98 |
|  | sends per request | 2.8; 2.85; 2.92 | 2.9; 2.8; 2.98 |
| sequential-writes | requests per CPU second | 103; 96.1; 91.6 | 94.9; 91.3; 94.9 |
|  | server µs | 8,731; 9,354; 9,762 | 9,530; 9,879; 9,501 |
|  | gateway µs | 981; 1,053; 1,160 | 1,010; 1,071; 1,039 |
|  | steal µs | 3.62; 7.16; 3.38 | 6.96; 3.57; 7.06 |
|  | writes/s | 392; 407; 413 | 407; 406; 406 |
|  | write p50, ms | 12; 13.4; 14.5 | 13.3; 14.6; 13.8 |
|  | write p99, ms | 25.6; 30; 62.5 | 28.2; 36.4; 27.4 |
|  | write p99.9, ms | 34.8; 59.4; 85 | 33.3; 54.8; 39.9 |
|  | longest stall, ms | 35.9; 67.2; 88.9 | 33.8; 58.3; 39.8 |
|  | device bytes per client byte | 1.1; 1.09; 1.1 | 1.1; 1.1; 1.1 |
|  | sends per request | 46.4; 46.5; 45.4 | 46.5; 45.8; 46.6 |
| upgrade | requests per CPU second | 535; 535; 513 | 528; 520; 546 |
|  | server µs | 1,636; 1,635; 1,709 | 1,665; 1,687; 1,612 |
|  | gateway µs | 233; 235; 240 | 228; 236; 218 |
|  | steal µs | 1.43; 1.46; 1.44 | 1.44; 1.42; 1.42 |
|  | writes/s | 989; 971; 1,002 | 974; 993; 1,005 |
|  | write p50, ms | 2.37; 2.18; 2.56 | 2.34; 2.37; 2.24 |
|  | write p99, ms | 5.82; 5.44; 7.3 | 6.4; 5.57; 5.38 |
|  | write p99.9, ms | 8.13; 8.45; 10.1 | 9.73; 8.06; 6.85 |
|  | longest stall, ms | 9.32; 9.54; 11.4 | 11; 11.4; 8.52 |
|  | device bytes per client byte | 1.99; 2; 2.57 | 2.21; 1.99; 1.99 |
|  | sends per request | 10.5; 10.6; 10.8 | 10.8; 10.7; 10.6 |
| cold-reads | requests per CPU second | 2,830; 3,074; 2,928 | 2,927; 3,032; 3,141 |
|  | server µs | 266; 243; 257 | 258; 248; 239 |
|  | gateway µs | 87.2; 81.8; 84.5 | 84.1; 81.8; 79.3 |
|  | steal µs | 1.95; 0.348; 0.723 | 1.17; 0.279; 0.203 |
|  | reads/s | 19,129; 20,590; 20,127 | 20,174; 20,869; 21,790 |
|  | read p50, ms | 0.776; 0.728; 0.736 | 0.736; 0.72; 0.688 |
|  | read p99, ms | 1.9; 1.73; 1.82 | 1.78; 1.58; 1.6 |
|  | longest stall, ms | 148; 137; 163 | 140; 137; 120 |
|  | sends per request | 5.21; 5.22; 5.21 | 5.3; 5.29; 5.29 |
| unaligned | requests per CPU second | 4,007; 4,042; 3,531 | 3,658; 3,782; 3,697 |
|  | server µs | 204; 202; 231 | 226; 220; 225 |
|  | gateway µs | 45.5; 45.3; 52.3 | 47; 44.7; 45.4 |
|  | steal µs | 0.285; 0.143; 0.717 | 0.287; 0.143; 0.144 |
|  | writes/s | 10,012; 9,912; 9,931 | 9,929; 9,960; 9,969 |
|  | write p50, ms | 3.23; 3.2; 3.68 | 3.23; 3.2; 3.14 |
|  | write p99, ms | 14.7; 16.6; 18.2 | 7.23; 6.78; 7.17 |
|  | write p99.9, ms | 18.9; 22; 22.5 | 9.6; 9.22; 9.86 |
|  | longest stall, ms | 26.1; 18.1; 23.1 | 11.8; 11.9; 11.3 |
|  | device bytes per client byte | 8.77; 8.58; 8.83 | 8.11; 8.54; 8.24 |
|  | sends per request | 1.6; 1.61; 1.61 | 1.7; 1.68; 1.63 |

## Against de1f7e8

`mixed` with 4 s of warm-up and 12 s of measurement, on another such VM, beginning with de1f7e8. The stalls in its first run and in the last of 467b8f8a were not traced, and had no steal time.

| metric | 467b8f8a | de1f7e8 |
|---|---|---|
| requests per CPU second | 1,587; 1,541; 1,495 | 1,049; 1,046; 962 |
| server µs | 498; 524; 536 | 768; 754; 829 |
| gateway µs | 131; 124; 133 | 184; 202; 211 |
| write p50, ms | 2.5; 2.11; 7.49 | 46.6; 2.27; 1.97 |
| write p99, ms | 24.6; 7.36; 745 | 3,342; 38.9; 8.7 |
| write p99.9, ms | 39.9; 11.4; 1,024 | 3,539; 75.8; 21.5 |
| read p50, ms | 1.12; 1.02; 2.85 | 8.32; 1.74; 1.57 |
| read p99, ms | 8.83; 4.86; 156 | 2,392; 14.5; 7.36 |
| longest stall, ms | 47.2; 17; 689 | 3,093; 117; 42.7 |
| device bytes per client byte | 2.79; 2.96; 2.83 | 3.07; 2.7; 2.97 |
