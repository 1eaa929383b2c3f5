# Independent check of devices, compression, vhost-user, a full cluster and the upgrade

Date: 2027-01-10. Commit: d0ec7b30. Status: recorded.

A model that wrote none of the code recorded what clients of real processes sent and received under faults, and checked the records against [the guarantees](../../../docs/guarantees.md).
It found no lost write, wrong bytes, stale read or crash. It found one [order of TCP connections](#failed-runs) that the documentation describes wrongly.
Only runs 16 to 20 used this commit, and 200 simulator seeds finished only on an earlier one. Two of those five runs have incomplete records.

## Promises and checks

The recorder and its [list of promises](independent-check-version-3.md#promises-and-checks) are those of [the previous check](independent-check-of-stripes-and-recovery.md). It is not in the repository.
Each acknowledged write must be in the log once, and one model of that log must explain every read, past state and error. Each run ends with four wipes of two nodes, each at the health `ok`, and a read of every disk.

Four of five payloads now come from 64 MiB of source code, programs, archives, logs and patterns at the length limits of LZ4's format; in the full cluster, one of five.
Writes have 1 byte to 4 MiB, and some disks imitate a partition that starts at sector 63.

| scenario | promise | faults and workload |
|---|---|---|
| devices | A lost or rolled-back device loses nothing, a replaced process serves nothing stale, and an older etcd is refused. | Nodes have three directories, of which one or all are wiped or rolled back on up to two nodes. A node starts on another address with empty directories while its former process runs or is paused. Every node has a reader of a disk that is restored in place. |
| VMs | Groups are ordered and restored atomically, and no write follows a fence or a detachment. | Three VMs migrate and return under the faults of nodes, gateways and etcd, with TLS. Three of five nodes use the AVX2 encoder, through a copy of the binary with one changed jump. |
| edges | A large unaligned write changes only its bytes. | Writes of 256 KiB to 2 MiB are mixed with writes, trims and reads of their first and last blocks, also by three writers of a shared disk. Past states just before and after them are read. `store_threads` is 6. |
| full | A write that gets `ENOSPC` is not applied, reads and history stay exact, and a purge brings writes back. | Another disk fills nodes of 400 MiB and is then purged, while nodes, gateways and etcd fail. Runs 3 and 7 had 1,535 and 548 such replies. Run 13 had none. |
| upgrade | A de1f7e8 cluster upgrades one node at a time under running clients. | Between the steps, owners are killed, paused and cut off, and up to two nodes are wiped. The gateways follow at version 3. |
| stored entries | The entries of a disk that cannot be folded survive its owner. | Three of eight nodes with copies stay down past `lost_after`, and return intact. The node with most disks is killed twice meanwhile. Runs 4 and 14 logged 12 and 11 such stores. |
| backlogs | A takeover of large backlogs loses nothing. | etcd is down while busy disks of one owner write, until the logs hold about 400 MB in all. That owner is then killed or paused, sometimes with a peer. |

All scenarios except the edges and the upgrade have a vhost-user client with three queues. It reconnects after a gateway's crash, migrates between two gateways, and keeps sending after it is revoked or detached.
The first four scenarios have a `recompression_age` of 2 s and a retention of 45 to 70 s, except 600 s in runs 7 and 13. With stripes, `varve_store_recompression_saved_bytes_total` reached 0.8 to 20 MB in runs 1 to 15.

## Runs

The data was on tmpfs, and the cache was 16 MiB. The clusters got about one core each at the load averages below, on 32 cores, so their durations say nothing about the product.
The default is five nodes with stripes and no TLS. The commits are those in the binaries' names; the build of d5ea138f also had a fix for vhost-user.

| run | commit | seed | scenario | faults | acknowledged writes | reads | whole states | load | result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | ea8c53b2 | 232604864 | devices, with the default `store_threads` | 12 | 14,073 | 11,490 | 50 | 174 to 592 | pass |
| 2 | ea8c53b2 | 320973167 | upgrade | 31 | 21,100 | 15,278 | 103 | 111 to 272 | pass |
| 3 | ea8c53b2 | 1578564096 | full, 45 s, with losses | 16 | 7,124 | 12,701 | 181 | 62 to 101 | **order of connections; stalls** |
| 4 | ea8c53b2 | 640133420 | stored entries | 2 | 10,432 | 5,380 | 20 | 52 to 64 | pass |
| 5 | ea8c53b2 | 1993574615 | backlogs | 4 | 20,879 | 9,859 | 47 | 39 to 48 | **a missed plant** |
| 6 | a421e7b7 | 143865263 | VMs | 41 | 49,896 | 24,676 | 437 | 48 to 52 | pass, with a recorder's error |
| 7 | a421e7b7 | 2061904107 | full | 39 | 4,974 | 7,982 | 109 | 51 to 90 | pass |
| 8 | d5ea138f | 851034872 | devices | 13 | 34,533 | 25,739 | 50 | 138 to 244 | pass |
| 9 | d5ea138f | 2935974944 | upgrade, TLS, copies | | | | | | **stopped** |
| 10 | d5ea138f | 2383329228 | edges | 19 | 29,770 | 20,478 | 81 | 176 to 211 | **scrub** |
| 11 | d5ea138f | 1929110277 | edges, TLS, copies, `low_write_latency` | 26 | 30,957 | 21,181 | 147 | 119 to 154 | pass |
| 12 | d5ea138f | 552574237 | upgrade, TLS, copies | 28 | 18,284 | 13,176 | 98 | 108 to 118 | pass |
| 13 | d5ea138f | 3188452183 | full, with losses | 21 | 10,997 | 10,227 | 36 | 136 to 270 | pass |
| 14 | d5ea138f | 3906362944 | stored entries | 2 | 12,281 | 6,289 | 19 | 83 to 131 | pass |
| 15 | d5ea138f | 4016309746 | VMs | 15 | 37,597 | 19,076 | 159 | 134 to 261 | pass |
| 16 | d0ec7b30 | 1291668466 | backlogs | 4 | 19,020 | 9,611 | 35 | 83 to 112 | **scrub** |
| 17 | d0ec7b30 | 979213710 | edges | 16 | 23,014 | 16,131 | 69 | 86 to 147 | pass |
| 18 | d0ec7b30 | 4112919027 | upgrade | 21 | 22,939 | 17,448 | 81 | 70 to 147 | pass |
| 19 | d0ec7b30 | 2703877550 | VMs | 19 | 21,276 | 8,738 | 163 | 70 to 149 | **incomplete record** |
| 20 | d0ec7b30 | 2954668419 | devices | 7 | 5,880 | 3,272 | 16 | 113 to 148 | **incomplete record** |

Each run except 9, 19 and 20 planted 16 to 36 violations in its own record, such as a lost write and a stale read. The checker rejected all but one, in run 5.
In the vhost-user record of run 1 it rejected 13 of 16. The others do not apply there: swapped pending writes, a false hole in a block status, and a closed connection of a revoked attachment.

| `varve_simulate` | first seed | result |
|---|---|---|
| ea8c53b2 | 328455703 | 200 of 200 passed |
| d0ec7b30 | 3810057041 | 107 passed and none failed; the range of 200 was stopped after 450 s on two processes |

## Failed runs

**The order of connections in run 3.** Five connections to one gateway's TCP port had pending writes to one disk during a takeover. Two older ones wrote after the newest, which was then fenced.
All acknowledged writes were in the log, and all reads matched it. The record does not show the attachments, but this sequence gives the same result without a fault, on d5ea138f and on b2a84277:

1. A connects and writes. B connects, and gets a newer attachment.
2. A loses its connection. C connects, and joins the attachment of A.
3. C writes, and then B writes. The next write of C gets `EPERM`.

The gateway deliberately joins the oldest attachment that may return, so that a migration's source cannot fence its destination. In run 3, the oldest connection probably could not prove itself.
The documentation says that the client which connected last is the writer, and that a newer connection's first write fences the older ones. That holds only within one attachment, or for a connection that gets a new one.

**Stalls in run 3.** Writes waited for up to 47 s without a fault, on a full cluster. The guarantees allow a minute, so later full runs had a limit of 65 s instead of 20.
In run 7, a vhost-user write waited for 68 s, under faults and while NBD clients got `ENOSPC`.

**The missed plant of run 5** claimed an empty diff for a write that had put six zero bytes over zeros, so the claim was true. The plant now selects a write that changes bytes.

**Run 6.** Its six faults of owners raised an exception in the recorder, and were not injected. Their unfinished intervals also disabled the check of stalls. The longest was 9.9 s.

**Run 9** was stopped after 20 s, to test the edges first. Run 12 repeats it.

**Scrubs in runs 10 and 16** restored one and four copies at the health `ok`, after three wipes of two nodes. No object was missing, and the next scrubs restored nothing.
That fits [the known causes](../../store/bugs/scrub-restores-unneeded-records.md): all nodes had been killed just after a cycle, and in run 16 a cycle overlapped the refill. The restored records were not identified.

**Runs 19 and 20** have gaps in the collected logs of five disks. `disk log` took 27 to 83 s and was then refused, because the requested entries had passed the retention of 70 or 50 s.
With the acknowledged writes inserted, two of those disks pass. The other three had 1 to 13 more missing entries than acknowledged writes, presumably unanswered writes or a restore, and their contents were not checked.
All other disks passed. The nodes ran on 0.3 to 0.7 cores with 4 to 14 runnable threads, and the health took up to 71 s to return. Starvation is the likely cause, but no run on an idle machine has confirmed it.

## Not checked

Power loss, real devices, I/O errors, damaged files, failure domains, skewed clocks, grants, backups, the HTTP API, `cluster recover`, real guests, and an upgrade of a full cluster.
The rates were low, so the read queue, the moves of connections to helper threads and the bound on the index's memory were probably not reached.
The recorder does not observe whether a disk was redirected to another successor, whether a new owner loaded stored entries, or which encoding a read block had. No run had cd508f4b or a later commit.
