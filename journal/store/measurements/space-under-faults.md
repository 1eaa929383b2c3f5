# What held the space under faults

Date: 2027-01-09. Commit: f914d78. Status: recorded.

## Problem

With stripes, [the run of seed 1824245820](../../testing/decisions/separate-machine-fault-run.md) got `ENOSPC` after 684 of 720 s. The guess was that compaction copied
too slowly. The run's scripts had been lost twice, so it was rebuilt as `bench/scheduled_fault_run`, with the same space, loads and counts of faults.

These are new guesses: the disk sizes, which give 14.5 GB live at three copies after 500 s instead of 13.7; a drain of 1 to 9 s every 90 s; and outages that are
uniform from 0.2 to 9 s. The second client, which compared exports and clones, was not rebuilt.

## Causes

Counters in each collector showed that it mostly had nothing that it was allowed to copy.

| finding | evidence | fix |
|---|---|---|
| The leader of a group was the member at the group's index modulo its width. A drain and its cancellation rewrite exactly those members. | After one drain a node led 28 of 42 groups, and later several led none. A cycle without that node freed almost nothing. | Each group goes to its member with the fewest groups so far. |
| Every put marks its fragment as used for the epoch, also a put by repair or handoff, and the members then merge those marks. | 3,305 of one leader's 3,797 stripes were used, and 2,112 of 2,647 retirements were refused. | A transfer marks its copy only if the source was marked. |
| A collector copied four stripes at a time, in the order of their groups, and sampled nothing meanwhile. | Outages left windows of a few seconds. | Eight workers take the victims with the most garbage first, while sampling goes on. |
| A node that failed for 2 s was excluded from the phase, which went on for another half minute. | Two or three of seven leaders were missing from most cycles. | It rejoins for as long as a node that has not failed is working. |

The exemption of a transferred fragment is a set of keys in memory. A restart forgets it, which only keeps those stripes for one more cycle. A record in the
file of marks was rejected on paper, since removing it would cost a sync before a probe's reply. So was requiring marks on several members, which weakens the protection against rollbacks.
A review found that the old marks had hidden a gap, in which all members are rolled back and replaced during one put; it has its own rule now.

Smaller changes, not measured singly: a nearly full node frees dropped fragments at once instead of after 10 s; a failed drop of locators no longer repeats a batch;
and stripes that lacked space are tried again after a pass that dropped others. The parity that a wider code would save counts as garbage, so `cluster gc` widens 2+2 stripes.

## Runs

Seven rented 4-core servers with 8 GiB and one client, with TLS. A node is full at about 6.0 GB in its store. About 13.5 GB remain after the run and four collections.
Each row is **one run**, and includes the changes above it.

| code | highest stored GB in each 120 s | fullest node, GB | result |
|---|---|---|---|
| before | 6, 14, 22, 27, 33, 39 | 6.0 | **`ENOSPC`** at about 675 s, on 44 disks |
| leaders and marks, by mistake without partitions and power losses | 12.7 at 314 s, where it was stopped | | |
| the pipeline | 7, 11, 17, 18, 21, 32 | 5.7 | no `ENOSPC`; a cycle of 111 s came last |
| returning nodes, and the earlier freeing | 7, 14, 23, 25, 23, 25 | 4.3 | no `ENOSPC` |

In the last run the machine faults started two minutes late, and were therefore 33 s apart instead of 40. Widening came after it.
All three complete runs had clean scrubs, and seven of their eight histories passed. The last had 6.8 M acknowledged writes.
**The eighth was undecided each time.** Its entries expire after 40 s, and the script that archives them missed some during a long outage, and then decided no write.
It now treats an entry that it missed as any write. It had also matched disks by the wrong index, which the gaps had hidden.

On one machine at an eighth of the size, the old code used at most 55% of a node. So that form does not reproduce the failure. It also depends on the machine: at 0.16 of the size
and a load average above 100, the new code had cycles of up to 98 s, and one node came within 1% of full.

With the corrected script, commit ef09c84 **passed** this seed at full size: all eight histories, with 6.8 M acknowledged writes, a clean scrub, and six planted violations rejected. Stored bytes peaked at 28 GB.
One node reached 6.1 GB, so it was briefly full, though no client got `ENOSPC`.

## A full cluster without a way out

After these changes, `test_full_cluster_compacts_stripes_that_are_half_trimmed` timed out once in CI, and then stalled in three of six runs on an overloaded machine. In CI the nodes had used their reserves,
and each cycle dropped nothing. Compaction can outrun the release of dropped fragments, so its puts can fail. Two things then kept that space for ever:

| cause | fix | test | runs that stalled afterwards |
|---|---|---|---|
| Survivors whose stripe lacked space were replicated. Those copies are live. | The put fails instead, unless three nodes have space. | `CompactionOnAFullClusterLeavesNoReplicas` | 1 of 42 |
| A failed put leaves a stripe whose blocks are all live elsewhere. Having no dead block, it was refused like a narrowing. | Duplicates count as freed space. | `FullClusterDropsTheStripeOfAFailedPut` | 0 of 27 |

I found both by reading, and each test fails without its fix. I lost the log of the one stall, so **that the second cause explains it is not established**. A review found that the first version of
the first fix would have stopped compaction while only two of five nodes were full; that case has a test now.

## Sweeps that overlap the collection of stripes

Stripes are collected while restarted nodes sweep. A review found that such a sweep then checks locators whose stripes have just been dropped, and took them for losses.
It now ignores a locator whose block is dead or has another record (`LocatorsOfACollectedStripeAreNoLoss`).

The same review found that the exchange of mark filters had a timeout of 2 s per page, so a slow peer could delay a sweep by that for every 256 KiB. Its lag is now bounded in total.

`GcRestartTest` then failed, with a cycle of 46.9 s against a limit of 46.2 s. A returned node subscribed 200 ms after the next mark tasks had started, so those were repeated for it.
It now subscribes first. In 120 simulated cycles of 15 seeds, the mean fell from 32.9 to 31.1 s, and the maximum from 47.2 to 44.3 s.

## A fresh seed fills the cluster

On commit 343d239, seed 1978423108 **failed**: all eight loads got `ENOSPC`. Stored bytes rose from 23 GB at 460 s to 37 GB at 681 s. The histories and the scrub passed.
Its logs were lost, and one more run on rented machines was affordable. So the full size ran on one host, in eight network namespaces with a tmpfs for each node. An uncommitted forwarder
added a round trip of 2 ms, limited each node to 120 MB/s and made the partitions. Power losses were kills. Without that forwarder the old code peaked at 25 GB, and with it at 34 and 36.
**No local run got `ENOSPC`**, so which of these causes decided the failure is not established.

| finding | evidence | change |
|---|---|---|
| A rollback marked all of a node's fragments, and the other members merged those marks. | In that cycle of 108 s, 70% of the victims were used, and 0.6 GB were freed. | A rollback marks no fragment, since the members restore the real marks. |
| A restart forgot which fragments had only been transferred. | After a wipe and a power loss, every stripe of a leader's six groups was used. | Those keys are in the file of marks. The sync that I had feared is one that probes already wait for. |
| Repair passed on the marks of a listing from the ended epoch, in which everything is marked. | 130 of a group's 334 stripes were used 15 s into an epoch. | It compares the epochs. |
| Stripes waited for the sweeps of restarted nodes. | 33 and 65 s passed between marking and the first stripe. | Those sweeps run alongside. |
| A cycle lasted until its last collector had finished, by ever older marks. | Five of seven nodes were idle for 25 to 45 s. | On nearly full nodes, a disturbed cycle ends once most have finished, and the next starts at once. |
| Compaction of stripes had a sixth of the device however full it was, and one full node made every collector copy stripes singly. | read from the code | It stops yielding when nearly full, and batches while there is headroom. |
| Packs could keep half of the free space as garbage, including the fold reserve. | read from the code; packs held 0.5 to 1 GB of garbage per node | The reserve does not count. |
| One full node and a few that were down made the cluster full. | read from the code | Writes wait a minute for down nodes that have space. |

| code; each row includes those above | highest stored GB in each 120 s | shared the host with |
|---|---|---|
| 343d239 | 6, 14, 19, 21, 29, 34 | a run without the forwarder |
| urgency and batches | 6, 12, 20, 22, 32, 34 | another run, partly |
| the three changes of marks | 6, 13, 18, 26, 35, **40** | another run |
| sweeps alongside | 7, 13, 17, 19, 26, 34 | the next row |
| 32 workers instead of 8; not kept | 6, 15, 21, 28, 34, 39 | the previous row |
| the early end, and [fewer look-ups](../../gc/measurements/collection-with-stripes.md#fewer-look-ups-per-survivor) | 6, 14, 21, 22, 28, 32 | the next row |
| 343d239 again | 6, 14, 20, 22, 33, 36 | the previous row |
| the immediate start, the reserve and the wait | 6, 13, 19, 22, 31, 33 | the test suites |

Each row is one run, and two runs saturate the host. Where a cycle's phases fall among the faults matters more than any one change, so **no single gain is shown**. Together they save about 4 GB.
With more workers, each request only waited longer for the store threads.

Reviews changed two of these. Without the marks of a rollback, **a stripe could be lost**: its former holders never merged marks, so after their rollback nothing counted as degraded. A test reproduced that before the change landed,
and former holders now merge too. No Spin model has them. The early end could have starved a slow collector's last groups, so it now applies only to one that has tried them all.

On seven rented machines, commit 0dd6c29 **passed** this seed: no `ENOSPC`, all eight histories with 6.8 M acknowledged writes, a clean scrub, and six planted violations rejected. It stored 7, 16, 19, 21, 30 and 31 GB,
the fullest node had 5.6, and the longest stall was 18.5 s. 5,000 fresh simulator seeds with stripes, from 1313678913, passed too.

Two more seeds of that commit ran in the namespaces. Neither got `ENOSPC`, at 27 and 28 GB, but **each failed one check**:

- **1824245820:** the scrub restored six copies of four locators, all of one stripe. A sweep had handled two of them as duplicates, so their blocks had another record; for the other two that is not shown.
  Each node had about 650,000 obsolete locators, a third of its index. A sweep sampled 256 K duplicates and removed 90,000, so four cycles did not reach them all. It now samples 1 M. That is a larger bound, not a cure, and has no unit test.
- **2763582232:** the eighth history was **undecided**. Its archive had missed 1,001 entries, which left 31 writes open, and the checker's 360 orders did not fit. The writes did fit the archived entries.
  The history was deleted with the run's data, so a violation is neither shown nor excluded. Nothing was changed for it.

With the larger sample, commit c71e2c5 **passed** the fresh seed 334370097 on seven rented 1-core machines, at an eighth of the load, which tests no lack of space. In the namespaces, beside the whole test suite, both seeds **failed again**, at 27 and 28 GB and without `ENOSPC`.
The eighth history was undecided in both. The scrub of 1824245820 restored 2,558 copies, all from one node, which had been slow during the last compaction. The next sweep dropped exactly half that many of its locators, with
no dead block and no compaction, so they were obsolete. Why that node's scrub copied them instead of dropping them is not analysed. The other seven histories and the planted violations passed.

## What remains

Cycles still take up to 139 s under these faults, against 5 s without, and the garbage of that time is the margin that a cluster needs. Retirement needs every member,
and some node is down for most of the run. Retiring at three members might be enough, since a put needs all of them, but was not modelled.
