# An independent test of the backup, forced recoveries and vhost-user

Date: 2027-01-10. Commit: ea8c53b. Status: recorded.

A model that wrote none of the code followed the docs on real processes, on six cores of a loaded machine, with MinIO and QEMU 7.2 under software emulation. It compared the results with its own record of the writes.
Most backup runs used a build from shortly before that commit. Most vhost-user runs used a development build with unrelated changes of the API, and the hang was repeated on ea8c53b.

## What failed

The table describes that commit.

| scenario | result |
|---|---|
| The gateway restarts while a VM is paused, or while the VM is the destination of a migration. | QEMU and its monitor hang when the VM resumes. It has reconnected without a handshake, and awaits the acknowledgement of `SET_MEM_TABLE`, which the gateway sends only after `SET_PROTOCOL_FEATURES`. With a relay that enabled acknowledgements, both cases passed. |
| The disk grows after such a restart, with the relay. | The guest keeps the former size, although `disk reconnect` prints that it has the new one. Without a handshake, there is no back-end channel. |
| A VM resumes, or its migration completes, while the gateway is down. | The guest runs, and its disks stay stopped after the gateway has returned. With the relay, another `stop` and `cont` revived the resumed one. |
| A disk is restored, overwritten, and restored again from the same point. | The command prints "Restored 1 disks", exits with 0, and changes nothing, because the label still matches. |
| `backup run --once` follows a write. | It exits with 0, and can lack the write, because it forces no fold. A running backup with an interval of 1 s lagged by 10 to 11 s. |
| A partial write to a lost block stops a disk's fold. | Sequence 11 was acknowledged, and 1 was saved. After 3 minutes, the saved timestamp was current, no round had failed, and `--once` exited with 0. Writes had stalled after 10 s, and the health was `unavailable`. A full cluster, two stopped nodes and a killed owner hid no write. |
| The backup runs across a forced recovery. | It saves the rewound disks as their newest points. After `accept-loss` it drops the sealed disks, and lacks their damaged clones. `--time` still restored the lost write of a rewound disk. |
| A client with a grant connects before `--confirm`. | It waits for 60 s, and the gateway then reports that "the cluster did not respond". Only a log has the cause. |
| `verify --compare` meets a disk that the cluster cannot open. | It fails after 30 s with a hash, names no disk, and reports on no other. |
| The newest manifest is deleted from a bucket without object lock. | `verify` passes, and a restore gives the previous point. |

Three messages are unclear. A truncated pack gives "HTTP status 416", a recovery "waits for log nodes []", and `vhost remove` asks to unplug a disk that is unplugged, but whose character device is still open.

## What held

| run | result |
|---|---|
| 2 runs of 150 s, with 3 shards and with 1: writes, trims, resizes, restores in place, deletions, reused names, clones of deleted images, changes of groups and exclusions, under 33 kills of writers, followers, nodes and MinIO | 400 sampled points of 1,083 were exact, and so were both promotions and both full restores. |
| a group of three counters: with paused and killed owners, without a gateway, and under restores in place | All 349 cuts kept the write order. |
| a flipped bit, a truncation, a substitution and a deletion, for each of 4 manifests and 3 packs | 25 restores failed, 2 were exact since they did not need the damaged bytes, and 1 is the deleted manifest above. `verify --full` found the other 27. |
| expiry with and without locks, a pack deleted under the writer, and a point that left its retention window | The backup healed itself, and no restore was wrong. |
| a restore with killed nodes, and with a killed or paused MinIO | It was exact, or failed within 5 s and 184 s. A killed restore left no disk in the list. |
| disks of 1,001 bytes and 1 PiB, 32 labels, quotas, a wrong key, a promotion repeated after a missing pack | All worked, or failed clearly. The first point of the empty pebibyte took 45 s. |
| forced recoveries from two nodes that had missed attachments, folds and a revocation | No running client read or wrote afterwards: NBD, named attachments, vhost-user and QEMU, also after reconnecting. Tokens, grants and collection waited for `--confirm`. History and a deleted disk outlasted their retention of 1 minute by over a minute. |
| a guest with two disks: reboots and resets, also without a gateway, pauses, an unplug, growth without a gateway, a paused owner, a full cluster with a gateway restart, and a restart of a migration's source gateway | Its checksums held, with no I/O error. With the relay, so did migrations whose source gateway stayed down. |
| a group restore and a forced restore under that guest | 5 of 5 restores kept the order. The forcibly restored disk took no write, also after a gateway restart and a reboot. |
| 696 connections with random descriptors, rings and messages | The other guest was never harmed, and no mapping leaked. The gateway went from 20 to 24 descriptors, and its anonymous memory stayed at 14 MB. |
| a guest with full queues of 4 KiB, 31 MiB or 1,021 segments | Another guest's write and read took a median of 5 to 14 ms instead of 0.6, and at most 0.3 s. |

**Not tried:** real S3, TLS to the bucket, wrong clocks, two writers of one shard, an upgrade, a forced recovery on a `cluster up` cluster, KVM, libvirt, huge pages and other versions of QEMU.
Each scenario ran once, unless it gives a count.
