# Rates of backup and restore

Date: 2027-01-10. Commit: 975d426. Status: recorded.

Five nodes with one server thread each, etcd, MinIO and the command shared eight reserved processors, without TLS. All data was in `/dev/shm`. Eight disks had 1.5 GiB of incompressible data, which `fio` wrote at 816 MB/s.
The runs alternated between the default allocator and a node's options, which keep freed memory and use huge pages. The table has both runs of each. The rates include the command's start.

| command | allocator | MB/s | CPU seconds, user + system | peak MiB |
|---|---|---|---|---|
| first points | default | 403, 440 | 5.9 + 3.2, 6.0 + 3.3 | 710, 719 |
| | a node's | 390, 459 | 5.7 + 3.4, 5.2 + 3.3 | 961, 1,013 |
| 768 MiB of random 16 KiB writes | default | 393, 401 | 2.5 + 1.3, 3.0 + 1.8 | 814, 830 |
| | a node's | 369, 409 | 2.7 + 2.4, 2.8 + 1.9 | 1,266, 1,186 |
| restore | default | 393, 419 | 1.3 + 4.1, 1.3 + 3.7 | 787, 858 |
| | a node's | 477, 510 | 1.2 + 1.7, 1.2 + 1.8 | 1,062, 1,090 |

So only `restore` uses a node's options. It then takes 3 CPU seconds, beside 9.5 of the nodes and 2.5 of MinIO.

One disk of 1.5 GiB, in one run under `perf`, was saved at 378 MB/s and restored at 174. Its random changes were saved at 76 MB/s. One server thread serves a disk, and the pages of its diff are read one after another.

In that profile, the SHA-256 and MD5 of request bodies were 42% of a backup's CPU time. Object lock needs the MD5, and the signature covers its header, so bodies are no longer hashed with SHA-256.

Three alternating runs then compared the commands before and after. Only the hash differs for the first two rows, and only the allocator for the restore.

| command | MB/s before | after | user CPU seconds before | after |
|---|---|---|---|---|
| first points | 509, 410, 478 | 598, 523, 525 | 5.0, 5.1, 4.9 | 4.1, 4.0, 4.2 |
| random changes | 332, 435, 405 | 430, 452, 398 | 2.7, 2.7, 2.7 | 2.1, 2.3, 2.2 |
| restore | 402, 409, 497 | 454, 537, 513 | 1.2, 1.4, 1.1 | 1.3, 1.1, 1.0 |

So one of three restores missed 500 MB/s. Each run lasts only 2 to 4 s; no rate was sustained for minutes.
