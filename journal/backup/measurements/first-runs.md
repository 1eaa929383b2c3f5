# First runs of backup and restore

Date: 2027-01-10. Commit: 5f854430. Status: recorded.

Five nodes, etcd, MinIO (2025-01-20) and the command shared four processors of a machine with a load average near 100, without TLS. Each figure is one run, so only the command's CPU time and memory mean much.
One disk had 2 GiB of incompressible data. `qemu-img compare` found the restored disk identical.

| command | MB/s | CPU seconds, user + system | peak memory, MiB |
|---|---|---|---|
| the first point | 131 | 7.3 + 3.6 | 677 |
| a point after 256 MiB of random 4 KiB writes | 71 | 1.1 + 0.6 | 304 |
| `restore` | 100 | 2.7 + 6.1 | 313 |
| `verify --full` | 439 | 1.8 + 4.7 | 1,661 |

At those costs, 300 MB/s of changes take 1.5 to 1.9 processors, and a restore at 500 MB/s takes 2. Neither rate has been reached in a run.
Responses were then still received in pieces and concatenated; they now get one buffer.

With 200 disks, 8 of them writing 2 MiB/s each, and the default interval, the oldest unsaved folded write was at most 33 s old during 80 s. A fold adds up to 10 s.
The 100 s of that run took 28 `PUT` and 6 `GET` requests, and 667 MiB of memory.
