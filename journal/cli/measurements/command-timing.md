# Commands that grew faster than their work

Date: 2027-01-08. Commit: 7acc49f. Status: recorded.

**Problem.** `bench/cli_timing` and the independent check showed three commands whose time followed something
other than their result, and an export far below the speed of the store. All times here are from tmpfs on a busy
32-core VM, except the first column, which is from an 8-core one. [The table](../../bench/measurements/figures-of-af1c1a6/history.md#commands) has the rest.

| | before | after |
|---|---|---|
| `image list` among 40,000 disks | 1.81 s | 0.07, 0.33 s |
| `disk list --deleted` among 40,000 disks | 1.83 s | 0.04, 0.15 s |
| export of an empty 1 PiB disk | over 40 s | 1.6 s |

## Listings

Both read every disk record. Deleted disks already had keys of their own, for `undelete`. Images now have
`images/<id>`, written in the transactions that create and remove them. The records are then read through writing
transactions of 127 keys, because a plain read of etcd can be stale.

Existing clusters have images without such a key. Indexing them at the first listing would make that listing slow on
every cluster, and would miss what an older node creates afterwards. So the controller indexes when it is elected and
every ten minutes, and until its first pass has finished a listing reads all records.

**Not fixed:** `disk list` spends 1.3 of its 2 s in etcd. A page of 1,000 records takes 26 to 36 ms at the start of
40,000 and 11 ms near their end, because etcd 3.4 visits the rest of the range for each page. Larger pages would
remove that part, but server threads list the catalog too, and parsing one page already occupies their loop.

## Export

The allocation was requested 1 GiB at a time. An NBD length has 32 bits, so a request now covers nearly 4 GiB, and
while the replies are all one hole, the number of requests in flight doubles up to 256. Starting with 256 would make
the server describe up to 1 TiB of a full disk for nothing. The time still follows the size, at 1.5 s per PiB; only
64-bit NBD requests would end that.

A dense export kept one server thread busy, at 17 µs per block. Any server can serve a past state, so a large
export now splits each 256 MiB among four. Three alternating exports of 1 GiB, each after a restart:

| connections | seconds |
|---|---|
| 1 | 2.29, 2.12, 1.96 |
| 4 | 1.59, 1.41, 1.49 |

The client's own system calls now take 1.1 s of that. After any failure the export continues on one connection.

A signal handler removes the partial file. `O_TMPFILE` would also cover `SIGKILL`, but not every file system has it.
