# The baseline

Date: 2027-01-08. Commit: 82f9736. Status: superseded by [figures-of-ef09c84](figures-of-ef09c84.md).

Later versions are measured against commit `158c490ae7e0cd1dea2ca9388e759490e3eb0b3b`, tagged `baseline`.
Machines vary too much for its figures to be reused: build it, and alternate it with the new version at
least three times, as `bench/compare_peers --baseline BINARY` does.

Three runs on an otherwise idle 32-core EPYC VM, with the method and commands of
[the performance page](figures-of-af1c1a6/README.md), which has the whole 1,000-disk table:

| job | metric | baseline |
|---|---|---|
| 4 KiB writes, 16 disks × QD32, 8 s | writes/s | 17,000; 22,900; 24,500 |
| | writes per server CPU second | 5,000; 6,300; 7,900 |
| | p50 in ms | 25.6; 14.4; 14.4 |
| | p99 in ms | 84; 81; 76 |
| 1,000 disks, 28,000 writes/s and 12,000 reads/s offered, 60 s | writes/s | 27,975; 26,687; 26,469 |
| | write p99 in ms | 2,785; 4,850; 4,162 |
| | server CPU per write in µs | 191; 186; 184 |

## What went wrong

- **Queue depth 1 is missing.** Each run had 165 s for all three jobs, and the last job exceeded that in all
  three runs of the baseline and in one of `c40ece5`.
- **40,000 requests/s was a wrong guess of a sustainable load.** Its writes were a third of what runs of
  a few seconds had reached. Over a minute both commits fell behind by seconds. The raw disk wrote only 1.2
  to 1.7 GB/s for 2 s, and its durable rate over a minute was not measured. Measure that next, then repeat
  at lower rates and on tmpfs to separate the device from the fold.
- **The 16 × QD32 job followed that minute of writes,** and may have met a throttled device. Its rate varied
  by more than a factor of two for one commit, so only the gain per CPU second exceeds the noise.

One further run of the baseline, at 20,000 requests/s, was sustained: its backlog stayed between 91 and 406 MB.
