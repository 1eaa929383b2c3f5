# `restore-many` of 2,000 disks

Date: 2027-01-10. Commit: b941f79. Status: recorded.

Five nodes with one server thread and `erasure_coding`, five etcd members and the command shared four cores of a VM whose other cores and disk were busy compiling, at a load average of 40 to 92.
`varve bench --disks 2000 --rate 8000 --duration 6s --images 1 --fill-size 4M --keep` wrote the disks. One list restored all in place to the third second: at once, while the disks had owners, and again 14 s later, without.
The two builds alternated on new clusters. CPU time is that of all those processes.

| build | owned, s | unowned, s | CPU s |
|---|---|---|---|
| de1f7e8, one change per line | 50.1, 40.3, 31.9 | 42.1, 34.9, 31.3 | 79 to 90 |
| one [operation](../decisions/atomic-operations.md) | 5.5, 5.8, 5.1 | 4.4, 4.8, 5.4 | 5 to 9 |

The target was 5 s, which four of the six runs missed by up to 0.8 s. No quiet machine was measured.

**Where the time goes.** The first version took 7.2 and 6.8 s in one run, for 10 and 7 CPU s, with a flat profile: about 40% each in reading the sources and in holding. It waits for etcd, not for commits but for current reads,
which a node sends one batch of 128 keys at a time, and of which a line took about 20 keys. Three changes, measured only together, gave the figures above: intents are written without being read,
an unowned disk's head is read without a stream's record and only once under its hold, and 800 lines instead of 128 wait for etcd at a time.

**Left to try.** A batch of reads repeats the same five stream keys, and the cut, the resolution and the copy each read the disk's head. Each of those reads also decodes the owner's whole table,
which is quadratic in the disks per stream; a table is now a sorted vector, whose gain was not measured.

**With faults,** beside another load, the first version applied all 2,000 lines in each of six runs: 9.3 s without a fault, 9.7 s with a node's restart, 14.8 s with the executor killed, 8.8 s with a node paused for 3 s,
6.6 s with a collection and 4.3 s with two etcd members restarted. The machine's load varied more than the faults cost.
