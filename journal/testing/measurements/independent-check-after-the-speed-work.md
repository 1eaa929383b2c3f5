# Independent check of the write path, the fold and collection after the speed work

Date: 2027-01-10. Commit: 4a67883f. Status: recorded.

A model that wrote none of the code read most of the changes since a05eeecb in the log, the fold, admission, the pack writer, the device scheduler and collection, and tested unchanged release builds.
**It found no loss, wrong answer or crash.** Runs 1 to 3 used a build of main from about 5c0eb862, and the others 4a67883f. Later commits were not tested. Each run was made once.

Nodes, five etcd members and two gateways were separate processes with TLS, on 8 cores of one machine. Except in run 1, two clusters shared those cores. Only run 4 had its data on ext4; the others used tmpfs.

## Recorded histories

The load and the checker are an earlier tester's, with more writes of up to 1 MiB, more resizes and an upgrade added. Clients sent aligned and unaligned writes of 1 byte to 32 MiB, trims and reads, directly and through gateways.
Meanwhile commands moved, resized, restored, cloned and replayed the disks. The checker matches each log entry to a request, and compares each read and each exported past state with a replay of the log. It detected all 22 violations that were planted in the record of run 1.

Every run had kills, pauses, partitions and rollbacks of nodes, and a retention of 15 to 25 s. It ended with a scrub and a read of each disk after a restart of all nodes. Unless the capacity was limited, two nodes were wiped before that read.

| run | cluster and load | seed | seconds | faults | log entries | reads | past states | moves | resizes | cycles | dropped stripes | violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 6 nodes, 10 disks; `cluster gc` in a loop; also wipes and drains | 1875748006 | 140 | 33 | 237,084 | 134,042 | 135 | 49 | 10 | 21 | 2,454 | 0 |
| 2 | rolling upgrade of 5 nodes from c9a4ca6, 7 disks | 4204773097 | 170 | 37 | 126,083 | 66,566 | 105 | 63 | 6 | 25 | 2,508 | 0 |
| 3 | 5 nodes of 220 MiB, often full; scheduled cycles | 132822659 | 185 | 37 | 26,080 | 13,061 | 82 | 59 | 6 | 17 | 1,070 | 0 |
| 4 | 8 nodes in 4 domains; scheduled cycles; also bit rot, wipes, drains and outages beyond `lost_after` | 3695807584 | 210 | 29 | 152,346 | 78,209 | 117 | 85 | 0 | 20 | 2,151 | 0 |
| 5 | 5 nodes; 6 disks that are resized and restored continuously; also blocked ports and paused etcd members | 2079090679 | 135 | 45 | 98,957 | 65,680 | 81 | 100 | 460 | 34 | 920 | 0 |
| 6 | 5 nodes of 500 MiB, up to 73% used; scheduled cycles, 10 of them for lack of space | 1012369805 | 230 | 27 | 90,083 | 43,898 | 113 | 96 | 9 | 27 | 3,179 | 0 |
| 7 | three copies on 5 nodes of 400 MiB, up to 69% used; scheduled cycles | 1299914016 | 120 | 20 | 48,130 | 24,880 | 68 | 54 | 0 | 16 | 0 | 0 |

Each final scrub found no corrupt or missing copy, and restored none.

- In run 2, owners were killed or paused 12 times while both releases ran: 8 new ones and 4 old ones. The cluster then reached version 4. That build did not log resizes yet, so no run has covered an upgrade with logged resizes.
- In run 3, a write of 32 MiB waited 10.6 s without a fault. Three such writes got `ENOSPC` after 30 to 83 s, during faults. Nothing was acknowledged wrongly.
- In runs 6 and 7, writes of 512 KiB or more waited up to 5.1 and 3.1 s without a fault. None got `ENOSPC`.
- Run 5 ended 100 s late through an error of the script, which cut off the id for `cluster audit --settle`.

## Directed runs

**Filling the store.** Admission now lets a thread use more of a node's headroom, so 10 or 20 disks wrote random bytes at full speed until `ENOSPC`, on five nodes. In all six runs every acknowledged write was folded, and was read back after a restart of all nodes.

| layout | node | write sizes | killed for 4 s | acknowledged | longest wait |
|---|---|---|---|---|---|
| stripes | 256 MiB | 64 and 256 KiB | | 624 MB | 8.4 s |
| stripes | 256 MiB | 1 to 8 MiB | | 650 MB | 11.2 s |
| copies | 512 MiB | 256 and 512 KiB | | 691 MB | 11.7 s |
| stripes | 512 MiB | 256 KiB and 1 MiB | two nodes | 1,056 MB | 13.4 s |
| copies | 512 MiB | 1 to 16 MiB | one node | 696 MB | 19.9 s |
| stripes | 128 MiB | 2 to 70,000 bytes, unaligned | | 276 MB | 7.1 s |

**Resizes.** The owner was killed around a resize eight times, and each of the three RPC ports was blocked on all nodes once. Ten resizes succeeded, each with one entry that preceded the reply. One was refused, and left none.

**Retention.** It was lowered from 1 h to 1 s just after ten writes, once with a kill of the owner and once without. All ten states were exact after a fold and a cycle.

**Resending of stalled writes: not reached.** The history quota was meant to throttle 40 disks of one thread, with writes of 4 to 12 MiB, until the server closed their gateways' connections. The project exceeded the quota too far instead:
112 writes succeeded, 1,962 got `ENOSPC`, and no connection was closed. The logs and contents were exact.

## Leads

These were only read in the code, or not tried.

- `disk resize` ignores the result of the fold that follows its commit. If the log stalls after the owner has checked its lease, the command may succeed before its entry is durable. The next owner then logs it with a later time, and a restore to a time in between would have the former size.
- `log_committed_resize` does not exclude a sealed disk. If `accept-loss` drops an unfolded resize, the next owner may log it again under a lost sequence number.
- No device was slow or lost power. So the pack writer's expedited commits, the window of background reads and the log files without zero-filling were hardly exercised.
- No run had over 8 nodes, a full queue of locator drops, or `cluster gc --erase`.
