# A scrub restores unneeded records after a refill or a crash

Date: 2027-01-10. Commit: c13bd39f. Status: fixed.

**Symptom.** In [an independent check](../../testing/measurements/independent-check-of-stripes-and-recovery.md#failed-runs), four scrubs restored 1,240 to 10,491 copies at the health `ok`.
If anything had needed those records, two losses could have destroyed it.

**Result.** The symptom was reproduced, and no reference depended on a restored record. Most were not garbage, but *surplus*: a second record of a live block whose other record survives any two losses.
The stores of the four original runs no longer exist. Their logs fit the two causes below.

## Method

A temporary patch wrote out each node's keys and fragments on request, each mark of each walk, and each key that a scrub sent. The check's recorder ran its load and faults on five nodes with stripes, and then wiped two nodes repeatedly.
At each health `ok`, a script computed for every reference and all ten pairs of nodes whether the other three have the object, or a locator and enough fragments of its stripe. In each run it found a planted object with two copies.
Every second wipe took the two nodes that alone held the most records. The runs ended with a check of all references and the recorder's reads of the disks and their retained clones, which found nothing missing or wrong.

Seven of 31 states had records that some owner lacked. The classes follow the last walk before each state, also if its cycle was still running.

| seed | before the wipe's `ok` | such records | unreferenced | surplus copies | locators of dropped stripes | other surplus locators | next step |
|---|---|---|---|---|---|---|---|
| 1331167982 | a cycle during the refill | 25,033 | 192 | 3,626 | 21,215 | 0 | **all their holders wiped** |
| 1331167982 | the same | 34 | 0 | 0 | 34 | 0 | a scrub restored 0 |
| 1331167982 | the same | 10,907 | 0 | 205 | 10,702 | 0 | **all their holders wiped** |
| 1331167982 | the same, still running | 2,781 | 2,781 | 0 | 0 | 0 | another wipe |
| 1524477963 | a cycle during the refill | 4,576 | 0 | 2,885 | 1,691 | 0 | a scrub restored 5,661 |
| 1524477963 | the same | 18,240 | 150 | 0 | 18,090 | 0 | a scrub restored 23 |
| 426514074 | all nodes killed within 2 s of a cycle | 7,536 | 0 | 3,765 | 435 | 3,336 | **all their holders wiped** |

Of the 5,661 restored copies, 5,473 were surplus and 188 unreferenced by the scrub's own walk. All 23 were unreferenced. A scrub drops the locators of dropped stripes before it copies anything.
The runs with seeds 1677944871 and 351237620 reached no such state. They finished a cycle before each wipe, or killed the nodes during one.

By the last walk before it, no state had a reference that two losses would destroy.
In three states of seed 351237620 the script used an older walk, because the newer cycles had swept but logged no end. Ten of its references were absent everywhere, and the next completed walk did not reach them.

The next walk also reached up to 113 objects that no node had yet, which its expiry or a fold presumably wrote. In the first row, it reached two of the unreferenced records too.
Their only holders were wiped before that walk, and all references had full redundancy after it, so a later put had stored them again.

## Causes

- **A repair's put marks what it stores.** If a cycle overlaps a refill, the intact owners delete garbage, converted copies and the locators of compacted stripes. The refilled owners count all of those as used in that cycle, and keep them.
- **A crash undoes recent deletions**, which a node saves up to 10 s later. A restart starts no repair, so only the owners that had not saved them have those records.

Both err on the side of keeping data. The ledger is right to ignore these records, but the copy check does not know which records are needed.

## Options

| option | verdict |
|---|---|
| Restore only what a walk reaches | The walk reaches the hashes of surplus records, so 97% of the 5,661 copies would remain. |
| Skip a copy whose block has a readable locator | Compaction can fall back to copies while the old stripe is still readable, and then the copies are the needed record. |
| Skip what the last walk did not mark | A node keeps those marks only until the cycle ends, and they omit newer puts. |
| **Run the scrub's cycle before its copy check** | Chosen, after it had first been rejected. A copy that is missing unnoticed now waits for that cycle, about 14 h at full scale after 39 h of reading packs. Damaged copies are restored before it. The sweep completes duplicate records itself, uncounted. |
| Let a repair's put pass on only its source's marks | It removes the first cause, but changes what a sweep may delete. It needs a safety rule and a model, and was not tried. |

`cluster scrub` still copies such records if `gc_interval` is zero, since its cycle then sweeps nothing. `varve_gc_incomplete_partitions_total` shows a referenced object that an owner lacks, but also rises during a refill.

**Tests.** `UnevenGarbageTest` refills two nodes during a cycle in the simulator, with copies and with stripes. A scrub then restores over 100 copies, or none after one more sweep, and without a scrub the live blocks survive each of the ten pairs of losses.
With its cycle, a scrub restores only the one referenced copy that the test has dropped. The fault runs above were not repeated.
It has only unreferenced records. No simulator test of this entry has surplus ones.

## The weekly scrub

It has no cycle of its own, and copied such records too. It now only probes first. It restores at once in the partitions in which some owner's last sweep has missed a referenced object, which the stores report.
Otherwise it keeps the keys until its node has swept in a later cycle, and restores those that are still there. Its log line has that count.

Running the whole check just after a sweep was rejected: the sweep of a cycle that overlaps a refill is the one that leaves these records.

**Tests.** `PeriodicScrubRestoresNoRecordThatNothingNeeds` sent 175 records with copies and 142 with stripes without the wait, and sends none. `PeriodicScrubTest` covers needed copies.

**Cost.** A needed copy that vanished unnoticed since its owner's last sweep waits for up to two more cycles, and at most 3.5 days. After that timeout, unneeded records are copied as before. A restart drops the kept keys, at most 256 Ki, until the next scrub.
Damaged copies and reported losses are not delayed.
