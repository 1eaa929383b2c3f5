# The figures of commits 866da319 and aad86081

Date: 2027-01-10. Commit: aad86081. Status: recorded.

These are the runs behind [the performance page](../../../docs/performance.md), which has their commands. Each series had an otherwise idle 32-core AMD EPYC VM without AVX-512, and began with de1f7e8.
Both builds had the newer load generator in `bench/production`. No run was discarded, and cells list them in order.

## Writes and mixed loads

The VM's cores waited for the host for 39, 3 and 1 s in the runs of 866da319, and for 77, 40 and 11 s in those of de1f7e8. The host became quieter, so the last run's 1,589 is not comparable.

| scenario | metric | 866da319 | de1f7e8 |
|---|---|---|---|
| mixed | requests per CPU second | 1,283; 1,327; 1,589 | 894; 900; 940 |
|  | server µs | 629; 610; 506 | 891; 884; 843 |
|  | gateway µs | 150; 144; 123 | 227; 226; 221 |
|  | steal µs | 1.56; 0.752; 0.813 | 6.5; 2.63; 1.01 |
|  | write p50, ms | 4.16; 3.49; 3.14 | 2.46; 2.4; 3.36 |
|  | write p99, ms | 105; 10.1; 7.62 | 44.5; 10.8; 63 |
|  | read p50, ms | 1.63; 1.22; 1.04 | 1.87; 1.78; 2.3 |
|  | read p99, ms | 15.6; 5.89; 4.61 | 13.3; 8.7; 19.2 |
|  | device bytes per client byte | 2.46; 2.43; 2.31 | 2.87; 2.87; 2.88 |
|  | backlog growth, % | -1.88; -0.177; -0.229 | 1.4; 0.398; -1.07 |
|  | longest stall, ms | 191; 32.6; 23 | 96.7; 47; 205 |
| writes | server µs | 81.9; 81; 68.6 | 100; 104; 93.2 |
|  | gateway µs | 28.1; 28.7; 26.8 | 34.9; 36.8; 33.9 |
|  | steal µs | 0.323; 0.608; 0.159 | 0.594; 0.587; 0.161 |
|  | write p50, ms | 4.1; 4.35; 3.97 | 4.74; 4.93; 4.67 |
|  | write p99, ms | 8.83; 14.3; 8.96 | 10.2; 13.2; 9.47 |
|  | device bytes per client byte | 3.27; 3.31; 3.31 | 3.26; 3.99; 3.29 |
|  | backlog growth, % | 0.437; 6.63; 9.94 | -4.89; 3.59; 2.39 |
|  | longest stall, ms | 15.9; 136; 54.4 | 27.6; 85.5; 14.1 |
| reads | server µs | 172; 191; 192 | 306; 275; 332 |
|  | gateway µs | 73.9; 78.3; 79.9 | 96.5; 93.7; 109 |
|  | steal µs | 1.7; 0.2; 1.11 | 15.8; 1.69; 1.85 |
|  | write p50, ms | 5.25; 3.26; 3.3 | 7.36; 8.45; 1.86 |
|  | write p99, ms | 64; 6.98; 6.85 | 227; 291; 28.4 |
|  | read p50, ms | 1.6; 0.96; 1 | 2.75; 3.1; 1.14 |
|  | read p99, ms | 17.7; 3.1; 3.1 | 141; 114; 7.55 |
|  | device bytes per client byte | 4.36; 3.45; 2.87 | 4.46; 4.55; 5.26 |
|  | backlog growth, % | 4.83; -9.97; 24.9 | -14.3; -35.5; -21.5 |
|  | longest stall, ms | 103; 12.1; 16.2 | 450; 446; 163 |
| database | server µs | 209; 211; 177 | 259; 256; 240 |
|  | gateway µs | 68.5; 70.3; 64.3 | 97.2; 96.3; 91.1 |
|  | steal µs | 7.69; 0.609; 0.198 | 22.5; 1.96; 0.342 |
|  | write p50, ms | 2.24; 2.18; 2.05 | 2.59; 2.37; 2.4 |
|  | write p99, ms | 6.91; 7.17; 6.66 | 7.55; 7.55; 6.91 |
|  | read p50, ms | 0.832; 0.816; 0.744 | 1.04; 1.01; 0.96 |
|  | read p99, ms | 3.62; 3.26; 2.82 | 4.16; 3.9; 3.81 |
|  | MiB/s | 240; 244; 259 | 207; 226; 227 |
|  | device bytes per client byte | 4.82; 4.88; 4.87 | 5.16; 4.83; 4.92 |
|  | backlog growth, % | 6.69; 14.5; 14.1 | 1.91; 17.3; 14.9 |
|  | longest stall, ms | 195; 201; 188 | 259; 214; 212 |
| sequential-writes | server µs | 12,129; 11,675; 9,502 | 15,683; 15,071; 12,875 |
|  | gateway µs | 1,426; 1,377; 1,005 | 2,335; 2,254; 1,834 |
|  | steal µs | 167; 5.1; 10.2 | 215; 7.48; 4.92 |
|  | write p50, ms | 17.9; 17.4; 13.8 | 27.4; 25.6; 20.7 |
|  | write p99, ms | 34.8; 30.7; 27.4 | 47.1; 49.2; 35.8 |
|  | device bytes per client byte | 1.12; 1.12; 1.12 | 1.13; 1.12; 1.13 |
|  | backlog growth, % | 0.226; 0.366; -3.48 | -0.588; 3.95; 2.65 |
|  | longest stall, ms | 46.4; 37.4; 38.6 | 76.3; 63.5; 51.3 |
| upgrade | server µs | 1,953; 1,856; 1,569 | 2,411; 2,243; 1,961 |
|  | gateway µs | 290; 282; 218 | 487; 439; 377 |
|  | steal µs | 1.02; 0.993; 0 | 2.03; 2.01; 76.5 |
|  | write p50, ms | 3.2; 3.14; 2.34 | 3.55; 3.36; 2.46 |
|  | write p99, ms | 7.04; 7.1; 7.3 | 8.19; 7.36; 5.95 |
|  | device bytes per client byte | 1.95; 1.9; 2.04 | 2.04; 1.91; 1.76 |
|  | backlog growth, % | 0.126; 6.38; 1.6 | 3.52; 2.69; 4.13 |
|  | longest stall, ms | 9.76; 10.7; 25 | 15.9; 11.2; 9.17 |

## Reads, bursts, isolation and failures

The cores waited for 2, 210 and 375 s in the runs of aad86081, and for 8, 1 and 578 s in those of de1f7e8. `none` and `large` are tenants of `bench/isolation`.

| scenario | metric | aad86081 | de1f7e8 |
|---|---|---|---|
| cold-reads | server µs | 240; 243; 300 | 333; 375; 643 |
|  | gateway µs | 79.9; 84.2; 94 | 105; 111; 171 |
|  | steal µs | 0.289; 0.299; 152 | 0.584; 0.572; 1,180 |
|  | read p50, ms | 0.68; 0.728; 0.904 | 0.816; 0.832; 3.01 |
|  | read p99, ms | 1.63; 1.5; 3.9 | 1.87; 2.3; 23.8 |
|  | MiB/s | 86.3; 82.4; 55.1 | 71.1; 68.5; 15.8 |
|  | device bytes read per client byte | 1.8; 1.81; 1.97 | 2.19; 2.2; 3.32 |
|  | longest stall, ms | 90.1; 9.21; 10.6 | 10.9; 130; 73.7 |
| cold-metadata | server µs | 374; 673; 526 | 613; 628; 795 |
|  | gateway µs | 90; 125; 112 | 123; 120; 144 |
|  | steal µs | 0.155; 791; 335 | 0.427; 0.622; 443 |
|  | read p50, ms | 1.17; 3.68; 2.4 | 1.62; 1.54; 3.26 |
|  | read p99, ms | 2.3; 10.9; 6.34 | 3.14; 3.26; 7.81 |
|  | MiB/s | 51.9; 15.3; 24 | 38; 39.3; 18 |
|  | device bytes read per client byte | 4.17; 5.3; 4.25 | 4.81; 4.97; 5.07 |
|  | longest stall, ms | 5.68; 30.3; 13.7 | 34.6; 126; 57.1 |
| one-gateway-reads | server µs | 3,461; 3,685; 4,447 | 6,718; 5,129; 9,597 |
|  | gateway µs | 1,092; 1,210; 1,199 | 1,380; 1,174; 1,545 |
|  | steal µs | 1.77; 7.57; 5,105 | 9.14; 2.46; 4,312 |
|  | read p50, ms | 25.6; 26.6; 37.4 | 81.9; 72.7; 94.2 |
|  | read p99, ms | 39.4; 42; 68.6 | 123; 113; 176 |
|  | MiB/s | 2,376; 2,273; 1,634 | 740; 835; 625 |
|  | device bytes read per client byte | 0.575; 0.561; 0.61 | 0.885; 0.69; 1.9 |
|  | longest stall, ms | 26.7; 24.2; 53 | 53.8; 43.3; 183 |
| hot-disk | writes/s | 53,173; 36,315; 40,797 | 60,319; 54,406; 38,620 |
|  | neighbours' p99, ms | 8.06; 14.3; 10.2 | 8.7; 8.7; 13.3 |
| boot-storm | read p50, ms | 36.4; 1,524; 1,024 | 51.7; 53.8; 1,524 |
|  | read p99, ms | 260; 2,982; 2,081 | 467; 434; 2,982 |
|  | MiB/s | 3,898; 2,192; 3,756 | 3,991; 3,896; 2,828 |
| none | p50, ms | 0.76; 0.88; 0.896 | 2.46; 1.01; 2.69 |
|  | p99, ms | 2.3; 2.62; 2.56 | 4.74; 4.03; 6.14 |
| large | p50, ms | 1.76; 4.16; 4.48 | 3.17; 2.43; 5.25 |
|  | p99, ms | 8; 15.5; 23 | 7.55; 7.04; 11.8 |
|  | tenant's MiB/s | 714; 509; 436 | 483; 550; 304 |
| kill-owner | p99, ms | 37.9; 86; 90.1 | 126; 121; 119 |
|  | longest stall, ms | 167; 172; 198 | 233; 224; 223 |
|  | highest latency, ms | 170; 185; 206 | 253; 243; 234 |
| pause-two-owners | p99, ms | 227; 303; 223 | 256; 240; 258 |
|  | longest stall, ms | 5,076; 317; 256 | 266; 247; 328 |
|  | highest latency, ms | 5,253; 354; 314 | 375; 360; 349 |

**The stall of 5,076 ms** (KI-113) came in the quietest run. The p99 of that run was 227 ms, so few requests had it. The logs were deleted with the cluster, and no time was left to reproduce it.

## The survey

Commit 8cbda575 and de1f7e8 ran once each, for 3 to 6 s per scenario, on a quiet VM of the same kind.

| scenario | 8cbda575 | de1f7e8 |
|---|---|---|
| `mixed`: server + gateway µs; write p50, p99 in ms | 612 + 146; 2.98, 8.58 | 870 + 220; 2.11, 12.5 |
| `writes` | 71.4 + 26.8; 3.9, 8.32 | 90 + 35.3; 4.42, 9.73 |
| `reads` | 185 + 81.7; 3.14, 6.53 | 332 + 104; 1.84, 24.6 |
| `database` | 190 + 68.1; 2.08, 8.32 | 248 + 97.5; 2.53, 7.94 |
| `database-1` | 1,002 + 177; 0.84, 3.07 | 983 + 182; 0.848, 4.42 |
| `upgrade` | 1,797 + 270; 2.62, 5.7 | 2,250 + 448; 3.26, 7.17 |
| `unaligned` | 270 + 59; 3.81, 9.09 | 311 + 69.9; 3.81, 8.19 |
| `sequential-writes` | 10,702 + 1,151; 15.1, 53.2 | 14,785 + 2,089; 24.3, 51.7 |
| `cold-reads`: the same, with read p50 and p99 | 288 + 98.6; 0.776, 1.74 | 386 + 129; 0.952, 2.72 |
| `cold-reads-32` | 80.7 + 21.3; 3.71, 10.2 | 90.5 + 26.8; 5.25, 10.6 |
| `cold-metadata` | 429 + 105; 1.26, 2.53 | 659 + 130; 1.58, 3.55 |
| `sequential-reads` | 4,437 + 1,432; 16.6, 39.9 | 6,431 + 2,256; 21, 70.7 |
| `aged-scan`: server µs per MiB; MiB/s | 9,424; 597 | 14,287; 348 |
| `aged` for seven retentions of 10 s | failed: the stored bytes were not yet level | the same |
| `bench/workloads`, `hot-disk`: writes/s | 47,478 | 48,334 |
| ... `boot-storm`: p50, p99 in ms | 44, 369 | 110, 590 |
| ... `sequential-reads` of one disk: MiB/s | 1,299 | 1,206 |
| `bench/isolation`, `none`: p50, p99 in ms | 2.66, 6.02 | 1.36, 5.12 |
| ... `small` | 3.55, 7.1 | 2.5, 6.66 |
| ... `large` | 4.54, 19.2 | 2.21, 8.06 |
| ... `no-reads` | 0.872, 2.21 | 1.06, 2.85 |
| ... `large-reads` | 1.07, 4.86 | 1.5, 5.31 |

The survey found the regression of a lone quiet disk, which 52ac6e7f fixed.

## On an overloaded machine

These runs had four cores of a VM whose load average was 90 to 440.

- **Idle cores:** 0.176, 0.238 and 0.194 for 866da319, alternating with 0.244, 0.244 and 0.220 for de1f7e8.
- **Rewinding** with 2 M entries, in the last of three passes: clone, restore `--as` and `--in-place` took 0.16, 0.19 and 0.22 s shortly after 8cbda575, and 0.16, 0.16 and 0.20 s with de1f7e8. 1,000 restores took 26 and 22 s.
- **`aged-scan`** of both builds side by side took ten minutes, and only 866da319 gave a result: 21 ms per MiB. With de1f7e8 the script failed, since the status lacked a pid. It was not repeated, and `aged` was not started.
- **Vitastor:** one round per system, between which the load doubled, shows only that the comparison works. A cold 4 KiB read at 16 × depth 1 took 736 µs in Varve's servers, and 169 in Vitastor's 3+2 pool.

## Against Vitastor

Three alternating rounds on an otherwise idle VM. Vitastor had the head of its cpp-btree submodule, and OpenSSL's AES-GCM. Every cold job read its bytes from the device.

| job | system | requests/s | server µs | gateway µs | fio µs | steal, s |
|---|---|---|---|---|---|---|
| write-1m-16x4 | varve-ec | 487; 422; 457 | 13,429; 12,867; 12,251 | 1,794; 1,839; 1,782 | 1,024; 1,050; 993 | 13.6; 8.8; 1.84 |
| write-1m-16x4 | vitastor-ec | 322; 355; 337 | 9,724; 9,383; 9,227 | 0; 0; 0 | 2,275; 2,542; 2,363 | 5.49; 1.28; 1.66 |
| randread-4k-16x32 | varve-ec | 60,763; 57,269; 73,711 | 94; 103; 96.6 | 25.6; 27.9; 24.2 | 28; 30.4; 25.7 | 17.1; 17.8; 4.45 |
| randread-4k-16x32 | vitastor-ec | 52,867; 49,731; 45,894 | 84.1; 91.3; 93.3 | 0; 0; 0 | 60.3; 66.5; 70.3 | 8.62; 8.4; 14.8 |
| randread-4k-16x1 | varve-ec | 8,820; 10,627; 13,574 | 427; 367; 345 | 132; 112; 99.6 | 101; 84.4; 76.3 | 11.8; 9.73; 4.31 |
| randread-4k-16x1 | vitastor-ec | 13,538; 18,675; 12,681 | 210; 185; 215 | 0; 0; 0 | 122; 99.8; 132 | 3.03; 1.06; 6.44 |
| randread-4k-1x1 | varve-ec | 1,139; 1,132; 932 | 827; 873; 1,195 | 152; 148; 186 | 73.2; 82.6; 104 | 0.8; 1; 0.27 |
| randread-4k-1x1 | vitastor-ec | 1,818; 2,114; 1,369 | 333; 319; 434 | 0; 0; 0 | 103; 85.9; 134 | 0.66; 0.06; 1.09 |
| randread-64k-16x8 | varve-ec | 12,245; 14,577; 14,347 | 547; 483; 502 | 149; 128; 134 | 93; 80.2; 83.6 | 3.14; 2.19; 0.8 |
| randread-64k-16x8 | vitastor-ec | 10,850; 12,584; 8,498 | 397; 362; 460 | 0; 0; 0 | 248; 227; 270 | 1.64; 0.24; 4.97 |
| read-1m-16x4 | varve-ec | 1,074; 1,089; 947 | 4,362; 4,658; 4,853 | 1,379; 1,399; 1,331 | 618; 635; 620 | 2.14; 1.72; 0.67 |
| read-1m-16x4 | vitastor-ec | 944; 808; 935 | 4,056; 4,701; 4,515 | 0; 0; 0 | 1,718; 1,973; 1,711 | 0.59; 1.2; 0.93 |
| randrw70-4k@10000 | varve-ec | 10,072; 10,004; 10,120 | 487; 480; 513 | 91.6; 90; 95 | 93.9; 100; 89 | 14.8; 8.15; 5.18 |
| randrw70-4k@10000 | vitastor-ec | 7,962; 8,333; 8,495 | 518; 502; 457 | 0; 0; 0 | 131; 128; 115 | 3.2; 2.61; 3.2 |
| randwrite-4k-16x32 | varve-ec | 38,972; 43,070; 41,332 | 134; 134; 142 | 21; 19.5; 19.7 | 21.7; 20.2; 20.9 | 15.1; 6.48; 4.45 |
| randwrite-4k-16x32 | vitastor-ec | 2,615; 2,857; 2,451 | 1,289; 1,399; 1,413 | 0; 0; 0 | 255; 197; 231 | 7.56; 0.62; 2.03 |
| read-1m-16x4-fragmented | varve-ec | 1,042; 1,159; 1,058 | 5,349; 4,513; 5,681 | 1,596; 1,375; 1,734 | 708; 619; 781 | 0.82; 0.47; 1.38 |
| read-1m-16x4-fragmented | vitastor-ec | 795; 787; 752 | 4,817; 5,273; 5,069 | 0; 0; 0 | 2,497; 2,464; 2,456 | 1.69; 0.17; 2.39 |
| randwrite-4k-1x1 | varve-ec | 920; 1,459; 702 | 3,606; 2,666; 4,608 | 248; 378; 230 | 102; 67.4; 122 | 3.06; 1.94; 4.77 |
| randwrite-4k-1x1 | vitastor-ec | 169; 270; 179 | 5,743; 4,295; 5,473 | 0; 0; 0 | 385; 298; 368 | 2.66; 0.45; 2.11 |
| randwrite-64k-16x8 | varve-ec | 9,253; 9,570; 8,930 | 1,628; 1,615; 1,744 | 143; 135; 146 | 84.3; 83.7; 85.6 | 4.76; 2.73; 6.99 |
| randwrite-64k-16x8 | vitastor-ec | 1,004; 1,094; 847 | 2,594; 2,650; 3,005 | 0; 0; 0 | 421; 450; 480 | 5.56; 0.92; 6.69 |
