# A forced recovery used the sequence numbers of lost writes again

Date: 2027-01-10. Commit: 4ae8e8c4. Status: fixed.

**Found by** the model that wrote the [forced recovery](../decisions/forced-recovery.md), as a known limit.

**How it showed.** The remaining journals lacked a fold whose batches had been dropped. The disk opened at sequence 1, and its next write became a second sequence 2. A backup compares timestamps, but a dirty bitmap, a script or a user that holds `NAME@2` got another state without an error.

**Cause.** The missing nodes can have acquired any disk and held every copy of its log, so no evidence selects the disks that lost writes.

| option | outcome |
|---|---|
| skip numbers within the disk | The cheapest for users, but the numbers must be gapless. |
| seal only if a node has seen a later revision than the journal's | Misses the largest loss: remaining nodes that were down for a day. |
| seal in the import | The import has no cluster time, and cannot resolve the hold of an operation. |
| seal all, and start each clone at 0 | With the same name, `NAME@5` then denotes another state of every disk. With another name, every VM and volume must be configured again. |
| **mark all in the import, seal them in `accept-loss`, and start a clone of the same name later** | chosen |

**Fix.** The import sets `may_lack_writes` in each disk's record, and in each intent that creates a disk. Nobody acquires or holds such a disk while it is live, so it gains no entry. It waits like a disk of a lost stream, and `accept-loss` lists it under the stream id 0. A deleted disk only keeps its mark, in case it is undeleted. `--confirm` is refused while a live disk has one.
A clone that takes the name begins 10¹² after the sealed disk's last sequence, times the recovery count plus one, since a recovery can also lose such a clone. It looks like a disk whose earlier history has expired, so an old number is refused. It takes the group and the snapshots.
That also ends the reuse after an ordinary `accept-loss --suffix ''`.

A model had read that `accept-loss` copies the grant of a named attachment, which no detachment could then remove. It is no longer copied.

**Tests.** `ForcedRecoveryReusesNoSequenceNumber`, `CloneWithTheNameOfASealedDiskReusesNoSequenceNumber`, `NoDiskGainsAnEntryBetweenAForcedRecoveryAndItsSealing` and `CloneWithTheNameOfASealedDiskTakesItsGroupAndSnapshots`. No test has an unfinished creation.

**Cost.** High, for a loss that has usually not happened. Every disk is unavailable until `accept-loss` has cloned it, which took 9.8 s for 1,001 disks on four processors (one run). The status warns meanwhile, but its health can be `ok`. States from before the recovery are read as `NAME:ID@N`, and cannot be restored in place unless they are snapshots.
The backup uploads every clone as a new disk, and a standby writes it again. Before cluster version 4, nothing is marked.

**A flaw of the first two tests.** Their scenario lost no write, because the restarted logs found the folded batch in their files, so both passed without their rules. The first run with removable rules showed that. They now idle for two minutes, in which the logs release those files.
