# The HTTP API with 100,000 disks, and under a flood

Date: 2027-01-10. Commit: 4e2b448. Status: superseded by [fewer requests to etcd](api-requests-to-etcd.md).

Three nodes with one server thread each, five etcd members and the Python client shared four cores, on tmpfs and without TLS. The machine's load average was 90 to 180 on 32 cores, so every time is an upper bound.

## Scale

5,000 projects were created through the API. The records of their 100,000 disks were copies of one real record, written straight into etcd.

| request | p50 | worst | target |
|---|---|---|---|
| a page of 20 disks | 18 ms | 24 ms | 50 ms |
| a page of 100 disks | 25 ms | 67 ms | 50 ms |
| a creation under a quota, with up to 20 disks in the project and none in others; two runs | 42 and 59 ms | 74 ms | 30 ms |
| the same with up to 120 in the project, and 100,000 in others | 90 ms | 229 ms | 30 ms |
| create, attach, write and delete, one at a time; two runs | 138 and 164 ms | 216 ms | |
| 300 such cycles, 16 at a time; two runs | 11.5 s in all | | 4.5 s |

The lists meet their target at the median. **Creations and cycles miss theirs** on this machine, and were not measured on a quiet one.
By the code, a creation waits for about a dozen writes of etcd in a row, current reads included: two for its API operation, two for its audit record, three for the project and its reservation,
the quota's sum, the creation itself, and the description of the result. Since this run, the creation's transaction also removes the reservation, which saves one.
The next steps would be to merge the API operation with the audit record, and to build the response without reading the disk again.

## A flood

48 connections of one project listed, read, cloned and deleted disks, while fio wrote 300 blocks a second at depth 1 to another project's disk. Runs of 6 s alternated.

| run | API requests | write p50, p99 | CPU of the server threads | of the admin loops | of the control loops | of the etcd clients |
|---|---|---|---|---|---|---|
| quiet | 0 | 0.38, 2.1 ms | 783 ms | under 20 ms | 59 ms | 32 ms |
| flood | 1,260 | 0.68, 6.7 ms | 779 ms | 1,371 ms | 1,465 ms | 1,842 ms |
| quiet | 0 | 0.41, 1.0 ms | 940 ms | under 20 ms | 77 ms | 43 ms |
| flood | 1,070 | 2.24, 7.8 ms | 822 ms | 1,410 ms | 1,450 ms | 1,946 ms |
| quiet | 0 | 0.37, 1.1 ms | 926 ms | under 20 ms | 77 ms | 41 ms |
| flood | 1,040 | 0.63, 4.7 ms | 806 ms | 1,452 ms | 1,436 ms | 2,048 ms |

The flood adds no CPU time to the server threads. The p99 still rose, presumably because etcd, the other threads and the client competed for the same four cores; a run with spare cores would show whether it stays level.
A request costs the nodes about 4 ms of CPU time, which has not been profiled.

## Fuzzing

`http_request_fuzzer` ran 827,630 inputs with ASan, UBSan and coverage of the server, router and codec, and found nothing.
