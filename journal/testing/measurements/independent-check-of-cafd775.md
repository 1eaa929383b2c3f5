# Independent check of cafd775

Date: 2027-01-10. Commit: cafd775. Status: recorded.

A model that wrote none of the code recorded what clients of real processes sent and received under faults, and checked the records against [the guarantees](../../../docs/guarantees.md).
It found no lost write, no wrong bytes and no applied write of a fenced client. It found two bugs, and three [stalls](#fault-runs) that it could not explain:

- A takeover [revoked the attachment that `disk attach --force` had just returned](../../disk/bugs/recovered-join-revokes-forced-attachment.md). aad8608 fixes that. The reproduction had 2 of 6 attachments refused before, and 0 of 24 after.
- [One start of the former release](#a-start-of-the-former-release) makes an upgraded node refuse its next start. That is open as KI-106, and fails `bench/fault_run --upgrade-from`.

All seven scenarios passed on aad8608, from which cafd775 differs in 16 lines for vhost-user. Only `groups` and `upgrade` passed again on cafd775, and no later commit was checked.
The machine was overloaded throughout, so the clients' rates were low. **No [fault run](#fault-runs) passed, and only 718 of the planned 2,000 simulator seeds ended with a verdict.**

## Promises and checks

| promise | scenario | check |
|---|---|---|
| An acknowledged write survives two losses, and a read returns it or a later one. | all | Each is in the log once. Each read matches the states between its request and its reply, and is not older than a completed read. Every run ends by killing all nodes under load, wiping two, and reading every disk. |
| An unanswered write is applied wholly or not at all. | all | One model of the log explains all reads and past states. No entry changes between two listings. |
| Sequences are gapless, in the order of each connection and of real time. Every retained state is exact. | all | Exports, clones and snapshots, by sequence and by time, are compared with the model. Each timestamp is between its request and its reply, within 100 ms. In `io`, two disks have a retention of 60 s (45 s on d25a2ee), and collection is requested throughout. |
| Behind a gateway a failure is a pause, and I/O resumes by itself. | all | Every error, refusal and closed connection needs a recorded fence. The health is `ok` within 120 s of the last fault, and no request stays pending. |
| A group's snapshot or restore is a prefix of its VM's writes. | `groups` | No included write began after an excluded one was acknowledged. Timestamps follow each process's dependencies. |
| A restore of several disks changes all or none, and an aborted one fences nobody. | `groups` | About half of the commands get SIGKILL or SIGTERM. All disks or none have the entry, with one timestamp, as `operation show` says. |
| A newer writer, a restore and a detachment fence a client, also one that reconnects. A migration's source does not fence its destination. | `fencing` | Former clients keep writing, dropping their connections and returning: with plain names, named attachments, and without a gateway. |
| A repeated `Idempotency-Key` applies nothing again. Roles, projects, quotas and revocations of tokens hold. | `api` | Each change is abandoned once, and then repeated on random nodes. Responses, paged lists, logs and uploaded images must agree. |
| After the loss of etcd and two nodes, no write, disk, grant or fence is lost. | `recovery` | Twice per run, all five members and two nodes are wiped during writes and commands. The second time, a gateway and further nodes restart before `cluster recover`. |
| The bucket restores each point exactly, a group's points are one cut, and `run --once` covers all earlier writes. | `backup` | The backup, MinIO and the restore are killed. The newest points and up to 16 others are restored into a second cluster, and compared with the model. |
| de1f7e8 upgrades one node at a time under running VMs, and a gateway's restart only pauses them. | `upgrade` | Two QEMU guests write, sync and verify files on ext4 over NBD, and a third starts over vhost-user after the upgrade. `e2fsck` and the files' digests check the final exports. |

## Method

Each run has a `cluster init` cluster with TLS and stripes: five nodes, five etcd members and two gateways, in one network namespace per host, with its data on tmpfs.
The settings are the defaults, except for a backup interval of 5 s, and `threads=2` in the completed runs on aad8608 and cafd775.

Clients pipeline reads, writes, trims and write-zeroes of 512 bytes to 1 MiB at skewed offsets, with duplicate, compressible and random data. They record a 64-bit digest per sector.
Each write has its own range, which identifies its entry in the log.

Faults of nodes, etcd and gateways overlap, and last 1.5 to 6 s: kills, pauses and lost packets of up to three nodes or members or of one gateway, kills of all nodes, and partitions between nodes.
One or two nodes are wiped at the first health of `ok`. `io` also wipes and replaces one etcd member.

Each completed run plants 15 to 22 kinds of violations in its own record, such as a lost, duplicated or reordered write, a stale read, a torn cut and a partial restore. The checker named the expected violation for every one.
The recorder and the checker are not in the repository.

## Runs

The load is that of the machine's 32 processors. The longest wait is that of a request behind a gateway, under overlapping faults and starvation, so it says little about the product. In `recovery` it includes the recovery.

| scenario | commit | load | faults | acknowledged writes | reads | whole states | longest wait, s | result |
|---|---|---|---|---|---|---|---|---|
| groups | d25a2ee | 205 | 5 | 4,946 | 3,277 | 27 | 21.8 | pass |
| io | d25a2ee | 224 | 5 | - | - | - | - | **incomplete**: the recorder kept asking for an expired entry |
| backup | d25a2ee | 303 | 6 | 2,844 | 1,840 | 26 | 19.7 | pass |
| upgrade | d25a2ee | 297 | 0 | - | - | - | - | **incomplete**: the recorder used a newer syntax of `client grant` |
| upgrade | d25a2ee | 213 | 10 | 12,179 | 7,987 | 38 | 9.5 | pass |
| recovery | d25a2ee | 150 | 7 | 9,997 | 6,610 | 27 | 46.7 | pass |
| api | d25a2ee | 129 | 10 | 3,362 | 2,251 | 16 | 6.6 | **failed**: `nbd_uri` differed |
| fencing | d25a2ee | 124 | 10 | 23,704 | 16,917 | 25 | 9.7 | **failed**: a valid attachment was refused |
| io | d25a2ee | 307 | 24 | 7,579 | 4,955 | 27 | 46.6 | **failed**: the recorder missed entries |
| groups | d25a2ee | 288 | 21 | - | - | - | - | **incomplete**: a client did not open its disks in 100 s |
| io | 996c396 or 866da31 | 321 | 14 | 7,624 | 5,200 | 27 | 34.0 | pass |
| upgrade | aad8608 | 370 | 0 | - | - | - | - | **incomplete**: the guests did not boot in 120 s |
| upgrade | aad8608 | 432 | 0 | - | - | - | - | **incomplete**: a client did not open its disks in 100 s, before the upgrade |
| fencing | aad8608 | 407 | 19 | 8,685 | 6,259 | 24 | 23.5 | pass |
| io | aad8608 | 393 | 21 | 9,809 | 6,554 | 29 | 49.9 | pass |
| upgrade | aad8608 | 336 | 9 | 20,235 | 13,580 | 41 | 12.8 | pass |
| groups | aad8608 | 289 | 16 | 4,999 | 3,321 | 39 | 26.2 | pass, but no restore committed |
| recovery | aad8608 | 215 | 8 | 10,372 | 6,961 | 24 | 67.3 | pass |
| api | aad8608 | 234 | 16 | 2,461 | 1,651 | 11 | 29.5 | pass |
| backup | aad8608 | 185 | 16 | 5,870 | 3,914 | 34 | 6.6 | pass |
| groups | cafd775 | 171 | 27 | 6,852 | 4,714 | 64 | 21.0 | pass |
| upgrade | cafd775 | 151 | 9 | 20,137 | 13,560 | 41 | 10.9 | pass |

Nine more runs were stopped, and have no verdict. Eight were starved, so that simple commands took up to minutes: `fencing`, `api` and `recovery` on d25a2ee, and on aad8608 `fencing` twice, `groups`, `api` and `recovery`.
Their clusters had one session, and the kernel divides processors among sessions. From the first pass on aad8608 on, each process had its own. The ninth, `fencing` on cafd775, was stopped for lack of time while it saved its record.

- **The refused attachment** is the first bug above. That run also misread the exit status of `cluster audit --settle`, which is that of the change, and so left a fenced client running.
- **`nbd_uri`** names the node that answers, so it differed between two responses with one `Idempotency-Key`. All other fields were equal, and the audit log had one change. Later runs ignore that field.
- **The missed entries** were those of the two disks with a retention of 45 s. `disk log` needs a fold, and failed or waited for over three minutes while etcd was starved or down. The other five disks passed.

The upgrade tests that CI skips, `test_attachment_upgrade.py` and `test_device_upgrade.py`, had 3 passes and 1 expected failure on d25a2ee, and 4 passes on aad8608.

## Fault runs

These ran on cafd775 with `--rate 1000`, a third of the default.

| options | seed | result |
|---|---|---|
| `--tls` | 248708082 | **incomplete**: the starved nodes did not answer `cluster status`, before the first fault |
| `--upgrade-from` de1f7e8 | 1458060063 | **failed** with KI-106, after six upgrades and six faults; its histories were not checked |
| `--tls --seconds 240` | 2441911165 | **failed** its stall limit of 15 s, with 20, 29 and 36 s. The histories of 451,474 acknowledged writes were right, the plants were rejected, and the scrub restored nothing. |
| `--upgrade-from` de1f7e8 `--seconds 200`, without the start of the former release | - | stopped after 70 s, for lack of time |

The cause of the three stalls is unknown (KI-107). They fell in the faults `roll_back_briefly_then_wipe_others` and `roll_back_nodes`. In the longest, the gateway logged that a node "has opened no export", and resumed at that node 24 s later.
The load was about 150, and streams changed their members every few seconds, so starvation is possible. No run on an idle machine has confirmed it.

### A start of the former release

After the upgrade, the run starts de1f7e8 on node 1. That exits with "the cluster needs version 3", as it should. The new release then exits with "another process replaced the one that last used this directory", and renames the device's label to `superseded`.

To reproduce it, upgrade a cluster, kill a node, run the former binary on it once, and start the new one. It happened in 3 of 3 attempts. After deleting the file `superseded`, both nodes that were tried started, and the health became `ok`.

By reading, `record_mount_points` of de1f7e8 rewrites the node's record in etcd before the version is checked, without the ids of its devices. `check_membership` then finds a label that etcd does not list, as on a replaced host.

## Simulator

| commit | seeds | passed | other outcomes |
|---|---|---|---|
| d25a2ee | 100, from 218940628 | 100 | |
| aad8608 | some of the 2,060 from 663982124 | 718 | 17 have only a timeout; the rest did not run |

No seed found a violation. On aad8608, 72 seeds exceeded the limit of 300 real seconds while all seeds together had one to four processors. 55 of them passed when repeated, and the time ended before the other 17 had a second result:
663982352 to 663982360, 663982362 to 663982367, 663982666 and 663983534.

## Not checked

Clock skew, power loss, damaged or rolled-back files, a full cluster, failure domains, more than two losses, forced recoveries, shared disks, replay, dirty bitmaps, rate limits, the standby, and a real live migration.
`bench/fault_run` covers rollbacks and drains. The recorder's requests were aligned to 512 bytes, and its disks of 32 MiB fit in the caches, so mostly the reads after a restart reached the store.
