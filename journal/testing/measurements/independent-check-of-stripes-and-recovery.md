# Independent check of payload stripes, read confirmation and etcd's recovery

Date: 2027-01-10. Commit: c5ae7aa9. Status: recorded.

A model that wrote none of the code recorded what clients of real processes sent and received under faults, and checked the records against [the guarantees](../../../docs/guarantees.md).
It found no lost write, wrong bytes, stale read, applied write of a fenced client or crash. It found [a hang of the rolling upgrade](../../control/bugs/upgrade-waits-for-reference-check.md), which is fixed.
Nine of the 15 recorded runs failed a check, which is [explained below](#failed-runs).

## Promises and checks

The recorder and its [list of promises](independent-check-version-3.md#promises-and-checks) are those of the previous check. It is not in the repository. These weaknesses of it were removed:

- It forced three copies unless asked for stripes, and sent few large writes and no large read of a live disk.
- Its readers stopped at three pending requests, so hardly any read reached a paused owner after its successor's first write.
- It scrubbed before its final wipe, which could repair what the health had missed. From run 5 on a wipe precedes the scrubs.
- It missed a crash if the next fault killed or started that process.

| promise | added check |
|---|---|
| A large write is durable and exact from its stripe. | Writes of 1 to 4 MiB and sequential ones from 256 KiB have repeated, shared and zero blocks, or are whole duplicates. Small writes overwrite them. Owners are killed, nodes are wiped or rolled back, and disks are restored and collected meanwhile. |
| A former owner serves no stale read. | A reader on every node keeps up to 200 reads pending while the owner is paused or cut off, alone or with one peer. About 1,500 reads followed a write that was acknowledged during such a fault, and waited for its end. 477 got current data, and the rest no reply. |
| Reads are exact after compaction, repair and drains. | Most runs have a cache of 8 or 16 MiB, so reads of up to 4 MiB reach the store. |
| `cluster recover` loses no acknowledged write. | In 13 recoveries, all five etcd members were wiped (7) or rolled back (6) under load, with up to two nodes. Secured clusters used `reset-etcd`; in the others the recorder changed the token. |
| After `gc --erase`, no file has purged data. | A disk of random blocks is purged under load, and all nodes' files are searched for them. Eight erasures succeeded and left nothing. The others overlapped a node's fault, and returned an error. |
| The health is `ok` only if any two nodes can be lost. | Runs 14 and 15 end with three wipes of two nodes, each at the first `ok`, before any scrub. |

## Runs

The data was on tmpfs. The clusters got about one core each at the load averages below, on 32 cores, so their durations say nothing about the product.
Apart from the cache, the default is five nodes, stripes, no TLS and the retention of 72 h. A duration under "settings" is a shorter retention. The binaries of runs 1 to 3 and 12 were developers' builds at the listed commits.

| run | commit | seed | settings | emphasis | faults | acknowledged writes, and those of 256 KiB or more | load | result |
|---|---|---|---|---|---|---|---|---|
| 1 | 5863e7a6 | 4293723995 | copies, 40 s | all faults, VMs | 26 | 68,664; 698 | 79 to 255 | **recorder's error; stall** |
| 2 | 5863e7a6 | 1502456331 | TLS, 40 s | owners | 2 | 9,497; 758 | 193 to 255 | **not checked; stall** |
| 3 | 8611e94d | 1868553337 | TLS | owners, an older etcd | 7 | 9,153; 409 | 254 to 348 | **scrub** |
| 4 | fc4b1d92 | 2312881175 | 60 s | loss of etcd, erasure | 19 | 7,571; 432 | 112 to 141 | **incomplete record** |
| 5 | fc4b1d92 | 153937777 | TLS, 100 s | owners, losses, erasure | 15 | 15,100; 879 | 110 to 171 | pass |
| 6 | fc4b1d92 | 4013704309 | default | all faults, VMs | 29 | 20,524; 545 | 100 to 162 | pass |
| 7 | fc4b1d92 | 2048325285 | 45 s | takeovers, losses, erasure | 32 | 3,408; 1,157 | 71 to 100 | pass |
| 8 | fc4b1d92 | 1799043108 | 8 nodes, 70 s, `lost_after` 10 s | owners, replacements | 20 | 15,460; 387 | 65 to 88 | pass |
| 9 | fc4b1d92 | 2456515846 | 45 s | gateways, erasure | 69 | 9,276; 833 | 27 to 56 | **scrub** |
| 10 | fc4b1d92 | 4067104930 | TLS | loss of etcd | 5 | 3,575; 209 | 25 to 55 | pass |
| 11 | fc4b1d92 | 1829694418 | default | all faults, a higher rate | 28 | 31,468; 3,149 | 29 to 233 | **stall** |
| 12 | 5f854430 | 1519496076 | TLS | owners, losses, VMs | 6 | 10,276; 921 | 171 to 233 | **stall; scrub; a missed plant** |
| 13 | c5ae7aa9 | 2168295842 | TLS, 90 s | losses | 28 | 6,453; 581 | 120 to 142 | **scrub** |
| 14 | c5ae7aa9 | 1598712577 | default | owners | 22 | 10,934; 403 | 121 to 141 | **audit record** |
| 15 | c5ae7aa9 | 3977415361 | TLS, 150 s | losses, an older etcd | 14 | 3,633; 414 | 64 to 111 | pass |

Each run except 2 and 4 planted 16 to 36 violations in its own record. The checker rejected all but one, in run 12.

The upgrade from de1f7e8:

| commit | test | result |
|---|---|---|
| 8611e94d | `test_attachment_upgrade.py` | **`test_running_clients_keep_their_fences` timed out**; one passed, and one failed as expected |
| fc4b1d92 | that test alone, 13 times | pass |
| fc4b1d92 | one node at a time, idle | pass |
| fc4b1d92 | three nodes at once, with an upgraded controller | **the health stayed `degraded`** |
| fc4b1d92 | `bench/fault_run --upgrade-from --rate 150 --seconds 120`, seed 2863559109 | pass: 44,958 writes, 6 faults, 45 gateway restarts |
| 5f854430 | three nodes at once, then the rest; `test_attachment_upgrade.py` | pass |
| c5ae7aa9 | `bench/fault_run --upgrade-from --erasure-coding --rate 150 --seconds 140`, seed 2705233913 | pass: 52,276 writes, 19 faults, 43 gateway restarts |

## Failed runs

**The upgrade.** The test waited 240 s for the health after the controller's upgrade. Its wait reason was not captured, but the former controller had just started a cycle for a loss.
Upgrading three nodes at once reproduced such a wait: a check of references needed version 3, and the next node's upgrade needed the health `ok`.
That probably also explains [an earlier timeout](../../gateway/bugs/early-gateway-waits-for-version-3.md#a-timeout-in-the-documented-order).

**Run 1** reported wrong bytes on two disks, because the recorder's payload generator was edited during the run. With the original generator, both disks' records pass.

**Runs 2 and 4** have gaps in the collected logs. In run 2 the recorder's requests for expired entries were refused after stalls, so its contents were not checked.
In run 4 the last seconds before an outage of 68 s were older than the retention afterwards. With the acknowledged writes inserted, three of its four affected disks pass. The fourth had restores, and was not checked.

**Stalls in runs 1, 2, 11 and 12.** Requests waited 26 to 33 s without a fault, at a load of about 200, while the nodes ran on 0.5 cores and had 7 to 17 runnable threads.
Runs 2 and 11 stayed `degraded` for 120 s, run 11 with unfolded entries. Its median write had taken 1 to 4 ms at a load of under 50, and then took over 100 ms. All recovered by themselves.
Starvation is the likely cause, but no run on an idle machine has confirmed it.

**Scrubs in runs 3, 9, 12 and 13** restored 8,397, 1,240, 2,526 and 10,491 copies at the health `ok`. No object was missing, and each next scrub restored nothing. The logs fit garbage, but cannot prove it:

- Run 3 restored locators to the only node that had neither kept its garbage nor been killed just after the last cycle.
- Runs 9 and 13 restored mostly from the two refilled nodes to the intact ones, after a sweep that overlapped the refill.
- Run 12 restored whole blocks from one intact node to another. All nodes had been killed a second after a cycle, which may have undone the deletion of copies that it had converted into stripes.

Runs 14 and 15 test the alternative, a false `ok`, by their chained wipes, and lost nothing. Their scrubs restored nothing either, so they did not reach the same state.
[Later runs](../../store/bugs/scrub-restores-unneeded-records.md) reached it, and no reference depended on those records.

**The missed plant of run 12** moves ten timestamps back by 20 ms. The requests of that run were probably too far apart for that to break an order.

**Run 14.** A `disk create` succeeded while its node was cut off from its peers, but its audit record says that the node failed and that the change may or may not take effect. The disk was created once, and was exact.
The checker expected the result `ok`, which no guarantee promises.

## A wait in the recovery

In runs 4, 10 and 15, etcd and one or two nodes were lost while all others restarted. Takeovers then waited for the missing nodes, as the [limits](../../../docs/guarantees.md#refusal-instead-of-risk) state.
`cluster recover` returned only after its 60 s, with the health `unavailable`. The disks resumed within seconds of the empty nodes' start, which [the procedure](../../../docs/etcd-recovery.md) allows only after that command.

## Not checked

Power loss, real devices, damaged files, a full cluster, failure domains, more than two losses, more than eight nodes at a time, skewed clocks, grants, the HTTP API and real guests.
The rates were low, so no run aimed at saturation, the gateway's helper threads or the bound on unfolded data.
The recorder does not observe whether a given write was unfolded at a fault, or which path confirmed a read. It did not find the stale read that fe345b5a fixed, although runs 1 to 11 lacked that fix.
