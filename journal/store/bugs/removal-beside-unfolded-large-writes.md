# `node remove` gives up the last copy of an unfolded large write

Date: 2027-01-10. Commit: 706aca0. Status: fixed.

**Found by** a model that read the removal guard for [an independent test](../../testing/measurements/independent-test-of-the-store.md). It was KI-64. The release de1f7e8 loses the same data.

**Symptom.** It takes three faults. On seven nodes with three copies:

1. Restart two nodes, so that their next periodic publication is 10 s away, and copy their `store` directories.
2. Write 8 MiB in requests of 2 MiB, and kill all nodes before the fold.
3. Put the two copies back, and start all nodes but a third. Neither of the two reports a loss.
4. `node remove` of the third succeeds without `--force`.

All 8 reads of 1 MiB are then `EIO`, and the status names the disk. With stripes on six nodes, 2 of 8 are. If the third node starts instead, all reads succeed.
If the write was folded, the two report their losses and the removal is refused.

**Cause.** A large write is acknowledged before [its offsets are recorded](../decisions/durable-offsets.md), and only its server knew them. So the rollbacks look like restarts, and the ledger has no debt.
The health accounts for that, by the put session in the log entry. `control/removal_guard.cc` does not: it asks the ledger about blocks, and the log only about its batches.
By reading, `log::may_hold_last_copy` has the same gap for small writes, since it ignores the restarts of other holders if the node to be removed is down.

**Fix.** A stream is unverified while its writer is fenced, has restarted or does not respond, or while any server reports degraded entries. The guard refuses a store node, or a log member of such a stream,
if another node has started since the stream's creation, whose revision `stream_creators/` already records. That covers small writes and both layouts. The command first waits up to 20 s for the takeover and the fold,
so the removal of a dead server still needs no `--force` after a rolling restart (`DeadServerNeedsNoForceAfterTheRestartOfAnotherNode`). One restart suffices for the refusal, since the ledger may have cleared the debt of a second holder by a repair that found nothing.

`KeepsAnUnfoldedLargeWrite` loses the write in both layouts without the rule. On real processes, the steps above now end in the refusal, and all reads succeed once the third node starts.

The fix is the first of these options, with that wait.

| option | cost |
|---|---|
| Require `--force` for a store node that is down while a stream with unfolded batches awaits its takeover, or its server reports unconfirmed references. | A power failure with one dead node then needs `--force`, or a wait for `lost_after`, because the takeover waits for that node. |
| Let the removal first declare the node lost, which is reversible, and finish only once those streams are folded. A fold that finds no copy then makes the node a holder of last copies. | The command waits for a takeover and a fold. It would also cover the store's blocks of a server that survives, but not a log that two rollbacks have shortened. |
| Log the offsets with each large write, and compare them at the takeover. | Up to 6 KB for an entry of 8 KB, and the guard must still wait for the takeover. |
| Record the offsets before the acknowledgement. | Each large write waits for etcd, and stops without it. |
