# A change of the HTTP API costs what its requests to etcd cost

Date: 2027-01-10. Commit: 0a228f4. Status: recorded.

`bench/api_load` ran five nodes, five etcd members and its client on eight reserved cores, on tmpfs, without TLS. The host took up to 10% of those cores as steal time, and one build's median varied from 23 to 126 ms within a minute. So only runs that alternated compare.

## Creations

A creation cost etcd's five members 50 to 75 ms of CPU time, far more than the nodes. The first guess, that etcd's timer slack of 5 ms delays each request, was wrong: 50 µs and 500 µs were no faster.
So each change removes requests, or overlaps them. The table has the medians of 100 creations, in ms, for three alternating runs.

| build | without a quota | with `max_disks` | commits and reads per creation |
|---|---|---|---|
| f26de37 | 41, 59, 54 | 49, 61, 63 | 7.2 and 11.1 |
| the first five changes | 32, 15, 20 | 51, 36, 35 | 6.6 and 6.1 |
| f26de37 again | 32, 41, 58 | 47, 58, 47 | 7.2 and 10.9 |
| all seven | 17, 23, 17 | 24, 41, 26 | 6.6 and 5.5 |

1. The idempotency key is not read before the operation is recorded.
2. The response describes the new disk without reading it again.
3. A success is returned while the operation's record is still being finished.
4. The project is read as a hint, and one without limits on its disks gets no reservation.
5. The quota is checked while the head is written.
6. A reservation is committed without a read before it.
7. The quota's three listings run concurrently.

They were timed only in these two groups. The target of 30 ms is met without a quota, and in two of three runs with one.

## What still misses its target

| scenario | result | target |
|---|---|---|
| a page of 20 and of 100 disks, among 100,000 in 5,000 projects; f26de37, one run | medians of 10 and 21 ms; at worst 74 ms | 50 ms |
| 1,000 cycles, 16 at a time; one run each | 41 s with f26de37, and 45 s after the first five changes | 15 s |
| the p99 of 300 writes per second, without and with a flood; f26de37 | 1.4, 2.9 and 3.6 ms; 5.3, 5.7 and 5.4 ms | unchanged |

A cycle still sends etcd 23 commits and 33 reads, which cost its members 95 ms of CPU time; those of `cluster up` have one processor each. The changes above took only 20% of that.
Reaching 15 s needs about a third of those requests: one record for the API operation and the audit log, a name that is resolved once per change, and an attachment of an unowned disk without acquiring it.
During the flood, all processes shared eight cores. Whether the p99 stays level with etcd on other hosts has not been measured.

## One lookup of the name per change

A trace of one cycle showed that an attachment and a deletion each resolved the name twice, with a current read and a plain one. A deletion then read the record again before it asked the owner,
and its response read the deleted disk's attachments, which are all revoked. A plaintext cluster also read a grant that it never makes. These reads are gone; no comparison of a commit has changed.

The runs alternated on 16 cores, at a load average of 86 to 289 on 32. The former build is 8cbda57, and the new one has this change on top of 03c1da8. The counts are per cycle, from etcd's own metrics, and include the cluster's background requests.

| build | 1,000 cycles | requests | entries of Raft | CPU time of etcd |
|---|---|---|---|---|
| before | 68, 66, 55 s | 55 | 37 | 153, 150, 147 ms |
| after | 52, 52, 82 s | 44 | 30 | 134, 132, 117 ms |
| after, with `GOMAXPROCS=4` for etcd; one run | 33 s | 43 | 30 | 145 ms |

The run of 82 s had the highest load, so only the counts and the CPU time show the gain reliably. Three members were each 63 to 68% busy on their one processor.
`cluster up` keeps one processor per member, which costs less CPU time.

Twelve of the remaining commits begin and finish the three API operations and their audit records. Merging the two records would save six.
The attachment acquires the disk on the API's node, and the client's node then takes it over, which costs seven requests. Neither was tried, since both change how a change is fenced.

## Why a flood raises the p99

Runs of 5 s alternated on ten cores that had other load. As a control, the same flood went to a second cluster on those cores. The times of the five server threads are from `/proc/PID/task/TID/schedstat`.

| flood | requests per second | p99 of the writes | the server threads ran | they waited for a processor |
|---|---|---|---|---|
| none | 0 | 5.3, 4.6, 6.8 ms | 1.3, 1.2, 1.4 s | 1.1, 1.2, 1.4 s |
| of this cluster | 149 to 155 | 7.3, 7.9, 5.1 ms | 1.2, 1.2, 1.1 s | 2.2, 2.0, 1.7 s |
| of the other cluster | 186 to 209 | 5.0, 5.3, 5.7 ms | 1.2, 1.2, 1.3 s | 1.7, 1.6, 1.6 s |

The flood gives the server threads no work, but they wait longer for a processor, and half of that increase also comes from the flood of an unrelated cluster.
The control loops, admin loops and clients of etcd ran for about 5 s per run. A lower priority for them was not tried, because they also renew the node's registration and detect failures.
The ranges of the p99 overlap, so this explains the increase only in part. An idle machine with spare cores has still not been measured.
