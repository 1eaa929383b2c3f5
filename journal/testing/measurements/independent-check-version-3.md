# Independent check of cluster version 3

Date: 2027-01-10. Commit: f0c25e1. Status: recorded.

A model that wrote none of the code recorded what clients of real processes sent and received under faults, and checked the records against [the guarantees](../../../docs/guarantees.md).
It found no lost write, no wrong bytes and no applied write of a fenced client. Six runs failed, which is [explained below](#failed-runs).

## Promises and checks

| promise | check |
|---|---|
| An acknowledged write survives two losses, and a read returns it or a later one. | Each is in the log once. Each read matches a state between its request and its reply. Every run with faults ends by wiping two nodes, restarting all and reading every disk. |
| An unanswered write is applied wholly or not at all. | One model of the log explains all reads and past states. |
| The health is `ok` only if any two nodes can be lost, and a rolled-back node is refilled. | At the first `ok` after a rollback of one or two nodes, two others are wiped. |
| An older etcd is refused, and nothing is lost if its newest data returns. | All five members run from older copies for 5 to 12 s, with or without a restart of nodes or gateways. |
| Sequences are gapless, and every retained state is exact, also beside collection. | Exports, clones, images, replays, diffs and restores are compared with the model. A refusal inside the retention is a violation. |
| A snapshot or an open past state outlasts the retention. | They are read after it, with a retention of 40 s. |
| A snapshot of a group is a prefix of its VM's writes, and so is a restore to a time. | No included write began after an excluded one was acknowledged. Timestamps follow each VM's dependencies, across migrations. |
| A restore of several disks changes all or none, and an aborted one fences nobody. | Up to a third of these commands are killed. All disks or none have the entry, with one timestamp, as `operation show` says. |
| A former owner or writer is fenced. | Replaced connections keep writing and reading. |
| A client that reconnects overwrites no restore or newer writer, and does not fence its migration's destination. | Each VM is a process with three disks. It drops connections, migrates, and writes again after it is fenced: over a gateway's socket, over TCP and without a gateway. |
| A named attachment gives the same, and no write follows its detachment. | Some VMs use `disk attach`, `--migrate` and `disk detach`. |
| Behind a gateway a failure is a pause, and each write is applied once. | Every error, refused handshake and closed connection needs a recorded cause. |
| Without a quorum requests wait, and then resume by themselves. | The health is `ok` within 120 s of the last fault, and no gateway's request waits for 20 s without one. |
| A change is applied at most once, and not after a definite error. | Commands are matched with the log and the audit log. |

The faults were kills, pauses, partitions, resets and packet loss of nodes, gateways and etcd members, wipes, rollbacks and drains, up to three at a time. Moves, collection and scrubs ran throughout.
The recorder is not in the repository. Each run also planted 23 kinds of violations in its own record, and the checker rejected all of them, except in runs 1, 2 and 15.

## Runs

The data was on tmpfs. The runs shared four cores with compilers, at a load of 40 to 230 on 32, so their durations say nothing about the product.
"Default" is five nodes with three copies and no TLS. "Secured" is six nodes with stripes and TLS.
Runs 3, 5, 6 and 12 to 14 kept the retention of 72 h, and the others had 40 s. From run 4 on, except in run 14, a cache of 16 MiB made reads reach the store.

| run | commit | seed | cluster | emphasis | faults | acknowledged writes | result |
|---|---|---|---|---|---|---|---|
| 1 | e949c02 | 3328273081 | default | no faults | 0 | 24,443 | the checker was wrong |
| 2 | e949c02 | 615834244 | secured | no faults | 0 | 17,771 | the checker was wrong |
| 3 | d741d82 | 1473022558 | default | all faults | 30 | 95,570 | pass |
| 4 | d741d82 | 3609939714 | secured | all faults | 30 | 75,967 | pass |
| 5 | ba01e0e | 3862942692 | default | rollback, then wipe | 5 | 128,620 | **stalled**; the data is right |
| 6 | ba01e0e | 2347174123 | secured | rollback, then wipe | 5 | 100,137 | **stalled**; the data is right |
| 7 | 5c2630e | 1909903969 | default | all faults | 41 | 70,779 | pass |
| 8 | 841b18b | 398364108 | default | gateways and an older etcd | 37 | 25,920 | pass |
| 9 | 841b18b | 2842801164 | stripes | `lost_after` of 6 s, replacements | 31 | 47,416 | pass |
| 10 | 841b18b | 2946378456 | default | VMs over TCP, killed keepers | 52 | 24,887 | pass |
| 11 | 841b18b | 228706161 | TLS | VMs over TCP, killed keepers | 47 | 14,243 | pass |
| 12 | 6969d76 | 1226777158 | default | as run 5, alone | 9 | 120,160 | **a scrub restored 10 copies**; the data is right |
| 13 | df38c19 | 283317191 | secured | as run 6, at a lower rate | 5 | 44,467 | pass |
| 14 | f0c25e1 | 204312614 | default | all faults | 29 | 53,476 | pass |
| 15 | f0c25e1 | 790687016 | secured | all faults | 22 | 37,819 | **the recorder missed the end of the logs** |
| 16 | f0c25e1 | 3123350767 | secured | all faults | 30 | 46,985 | pass |

`bench/fault_run --upgrade-from` with the binary of de1f7e8:

| commit | seed | options | node faults | gateway restarts | acknowledged writes | result |
|---|---|---|---|---|---|---|
| e949c02 | 388273350 | `--rate 600 --seconds 200` | 20 | 77 | 293,535 | pass |
| df38c19 | 689962512 | `--rate 300 --seconds 150 --erasure-coding` | 7 | 57 | 113,241 | pass |

## Failed runs

**Runs 1 and 2** read a disk with a named attachment by its plain name, which is refused as documented. Each also missed one planted violation, probably because so small a change of a short record broke no promise. Both plants are now larger.

**Runs 5 and 6** ran at the same time. After two wipes, both stayed `degraded` for over 120 s with unfolded entries, a scrub took over 150 s, and in run 5 a write waited 27 s for a restore that was then aborted.
Both recovered once their clients stopped. The machine's load had risen to about 150, and the median write of run 5 from 12 to 97 ms.
Later runs measured that their nodes got at most 1.5 cores in total, and runs 12 and 13 were `ok` within 28 s. So starvation is the likely cause, but no run on an idle machine has confirmed it.

**Run 12.** With no client left and the health `ok`, a scrub restored 10 copies of objects of under 1 KiB. All came from the two nodes that had been refilled during the last two collection cycles.
No object was missing, and the next scrub restored nothing. That fits garbage which the other holders had swept, and which [the scrub's count includes](../../../docs/cli.md#status-and-lists). The record cannot prove that the objects were garbage.

**Run 15** reported 2,484 acknowledged writes as absent, and wrong reads. The recorder did not know the state `not_started` of `operation show`, and polled it for 200 s.
It therefore read the last seconds of each log 110 s after the load, when the retention of 40 s had expired them. On the four disks that were examined, every absent write followed the last collected entry,
and with those writes appended, all reads and the final contents matched. The other disks were not examined. Run 16 repeats the run with a recorder that keeps collecting the logs.

## Not checked

Power loss, damaged files, a full cluster, failure domains, more than two losses, grants and revocation, rate limits, and real guests.
All nodes had one host's clock, so the order of timestamps was checked without skew.
