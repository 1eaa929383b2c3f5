# A newcomer follows the procedures, and an operator tries the last changes

Date: 2027-01-10. Commit: aad86081. Status: recorded.

A model that wrote none of the code made these runs. No write was lost, no read was wrong, and no process crashed. One hang appeared, which 3e3d6d8d fixes.

## Setup

Five storage hosts, a hypervisor and the administrator each had their own network, mount and UTS namespace, with the stripped Debian package's files over `/usr`, and ran its `postinst`. The cluster used TLS, host names and stripes.
Shell functions replaced `ssh` and `scp`. A script replaced `systemctl`: it ran each unit's `ExecStart` as the user `varve`, signalled a node's process group when its main process had exited, and started it again.
Everything shared three cores of a 32-core VM whose load average was 150 to 460, so the times are no benchmark.

Each writer kept a model of its 32 MiB disk, wrote random data through the gateway, and compared a read after every four writes. At the end, a full read and `disk export` were compared with the model.
In the first cluster, two writers ran from before the recovery of a disk to the last erasure, and three more from the first stall. All 135,912 writes were verified, and the longest stall was 5.2 s, including gateway outages of 3 s.

## Procedures

| page | run | result |
|---|---|---|
| [deployment](../../../docs/deployment.md) | steps 2 and 3, with this release and with de1f7e8 | Works. After `sleep 5`, this release's status still failed, for 3 s more. The page now repeats it. |
| [recovery](../../../docs/recovery.md) | every command, after a Linux guest had replaced a file with random data | The suggested state had the intact file, and the rewound disk equalled it. `partx` prints an error for a disk without a partition table, which the page now says. |
| [etcd](../../../docs/etcd-recovery.md) | steps 1 and 2, after three members had lost their data | Healthy after about 55 s, with the disk that was created just before the loss. The writers stalled for 3.3 s. |
| [upgrading](../../../docs/upgrading.md) | one node at a time from de1f7e8, then the gateway, under two writers | Version 3 within 35 s. The 3,536 writes and an image's clone were intact, the longest stall was 0.6 s, and a scrub restored nothing. |

While etcd was down, the status printed `0 B in 0 disks` and `stored 0 B`, and warned further down that it could not count the disks.

## Stalled devices

`fsfreeze` stalled ext4 on a loop device, with `lost_after = "40s"`. The status said `is not used` after 24 to 26 s each time.

| frozen device | its return | result |
|---|---|---|
| a second device of 2 GiB, which had received no packs | 15 s later | The old process exited, the unit restarted, and the health was `ok` 7 s after the return. |
| the first device, with the log | 8 s later | The same after 5 s. |
| both, on two nodes at once | as soon as the status named one, with no restart of the first node's unit for 10 s | The first successor went on without its device. The node with the log was back with its device. `ok` 25 s after the restart. |
| a second device with 61 MiB, in the upgraded cluster | 15 s later, after the repair | `ok` after 8 s. The 4,960 writes were verified, the longest stall was 0.7 s, and a scrub restored nothing. |

## vhost-user

A Linux guest under QEMU 7.2 wrote and synced files, and checked all their hashes after each case. Gateways ended by `SIGKILL` or `SIGTERM`, and an outage lasted 3 s.
The second column's gateway was a build with the fixes of c7ea7030 and 3e3d6d8d. Cells count the cases that needed no intervention.

| the VM | aad86081 | fixed |
|---|---|---|
| runs through two restarts | 2 of 2 | 2 of 2 |
| is paused through one or two | 3 of 3 | 3 of 3 |
| is paused before an outage, and resumed during it | 3 of 5 | 6 of 6 |
| is paused during an outage, and resumed 4 s after it | 1 of 1 | 2 of 2 |
| is paused during an outage, and resumed during it or at its end | 0 of 3 | 11 of 14 |
| boots under a restart every 1 to 4 s | 1 of 1 | 12 of 14 |

On aad86081, QEMU printed `vhost start failed`, and the disk hung until another `stop` and `cont`. `strace` showed the new gateway closing the kept connection before it had read its directory of sockets, which is [the race](../../gateway/decisions/vhost-user.md) that 3e3d6d8d fixes.
The three hangs of the fifth row each followed such a hang in the same QEMU.

The fixed build's five misses probably come from starved cores, but that is not proven. QEMU reported no failed start in any of them.

- Three checks exceeded the script's 12 s, which then sent `stop` and `cont`. The two others of that run took 7 and 9 s. With 25 s and less load, five of five passed in under 3 s.
- Two guests had not left the firmware's single queue after 50 s, while scrubs and a search of all files used the same cores. One booted after `stop` and `cont`, and the other not within 20 s more.
  With a timeout of 100 s, the next 9 all booted, under 5 to 15 restarts each.

## Collection

| run, under the five writers | result |
|---|---|
| `cluster gc --erase` and `cluster scrub` started together, then two more scrubs | The erasure took 30 s. Samples of the purged disk were in 8 files before and in none afterwards, while those of a kept disk were in 7. No scrub restored a copy. |
| `gc --erase` with one node down | Failed, and named the node. |
| `cluster gc` with one, then two nodes down | Ended in about 30 s each, and warned of the garbage that stayed. Each reclaimed only 14.7 KiB. |
| `gc --erase` after both had returned, one from `lost` | Reclaimed 620 MiB. All models and the kept disk matched. |

The second purged disk was empty, because its writer had connected during a gateway's restart. So only the first erasure was checked against the files.

## Not run

- `apt-get install`, SSH and systemd, so neither the units' sandboxing nor their `KillMode`. The machine refused their limits on open files and locked memory, so the defaults applied.
- A boot in step 3 of the recovery: the image had no boot loader. QEMU opened the clone, and found none.
- A forced recovery of etcd, one with missing nodes, and the upgrade by a full stop.
- libvirt, KVM and a real device.
