# Stalls in two fault runs

Date: 2027-01-09. Commit: c95fdc1. Status: recorded.

Both runs allow a stall of 15 s without an outage. These are all their repetitions, one at a time, each on a tmpfs of a shared machine with 32 cores. A traced build also logs long waits.
Every run that reached its data checks passed them.

`bench/fault_run --upgrade-from` af1c1a6 `--erasure-coding --rate 200 --seconds 90 --seed 453631869` had stalled for 25.5 and 16.5 s.

| build | load average at its start | longest stall | result |
|---|---|---|---|
| before | 80 | 42.0 s | **failed** |
| before, traced | 89 | 19.0 s | **failed**, by [a backlog of handshakes](../../log/bugs/handshake-backlog-looks-unresponsive.md) |
| fixed | 127 | 12.2 s | passed |
| fixed | 39, and 121 at its end | 4.9 s | passed |

Two runs are little evidence, and an older node still takes seconds for a hundred handshakes. In the first row, no disk was resumed for 10 s either, but two disks with 1 MiB requests then stalled on although they were resumed. That part was not traced.

`bench/fault_run --tls --seed 3662085779` had passed with 14.7 s.

| build | load average at its start | longest stall | result |
|---|---|---|---|
| before, traced | 63 | 120 s | **failed**, by [partial payloads](../../gateway/bugs/partial-payloads-under-gateway-restarts.md) |
| payloads are completed first | 35, and over 100 later | 24.4 s | **failed** |
| all fixes, traced | 79, and 18 at the end of its load | 6.0 s | passed |

**The stall of 24.4 s is open.** Its disk was resumed by four gateway processes in a row, each time with a full queue, while its owner kept running. That fits
[a request that outlasts each process](../../gateway/bugs/gateway-restarts-starve-request.md), but that build had no trace. The last run was made to trace it, and had a quieter machine, so its pass shows no cure.
Completing payloads first was then undone, since it starved other disks.
