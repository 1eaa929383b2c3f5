# Changes of several disks are operations with holds and intents

Date: 2027-01-10. Commit: ad865ed. Status: current.

**Problem.** `restore-many` applied each line as a change of its own, and reverted the applied ones after a failure. The reverts caused nine bugs, and could not fix the main one:
a killed command left its lines applied. One graceful restart of a node stopped a list of 2,000 disks, which then reverted 1,351 good restores and left 190. A line took five etcd commits, and that list 27 s.

**Decision.** One record decides all members, as in two-phase commit with etcd as the coordinator's log. [The manual](../../../docs/snapshots.md#how-an-operation-works) has the steps.

| question | options | choice |
|---|---|---|
| Where is a prepared disk? | (a) The owner releases it with the new head in its record. (b) The owner keeps it, and the record has a hold. | (b). A release closes the connection of a client without a gateway, also if the operation then aborts, and the server cannot tell that client's return from a new one. With (b) an abort only delays writes. An unowned disk is held without acquiring it. |
| Is the hold durable? | (a) In the owner's memory, with a restart of the preparation if a member's last sequence has changed. (b) In the record. | (b). A held disk cannot change, so nothing restarts, and a list of 40,000 disks ends although owners fail. It costs one batched write per disk. |
| Who builds the heads? | (a) Each owner. (b) The executor. | (b). The shared timestamp is known only after all holds, and by then an owner may have failed. Its successor would have to acquire a held disk. The executor needs only the store. The cost is that one thread builds all heads. |
| How are sources kept? | (a) Pins. (b) The intent has a head with only the state to restore. | (b). It moves the checkpoint's work before the holds, is the final head of a new disk, and needs no holder stream. |
| How does an owner adopt a head? | (a) Through its stream's table, one publication per disk. (b) By a new epoch in the record. | (b). It is the same pure function as for an unowned disk, and the commits batch. The epoch voids the table's row, and fences like a deletion. |
| How is a new disk hidden? | (a) A disk record with a flag. (b) Only the name is reserved. | (b). About fourteen places read all disk records, and none has to know. An abort leaves nothing that could hide a deleted disk. |
| Who notices a dead executor? | (a) An RPC, as for other changes. (b) A lease key that it rewrites twice a second. | (b). It also covers an executor that responds but lacks etcd, and it is the index of unfinished operations. Only the record's revision fences. |
| What is the deadline? | (a) A cluster time in the record. (b) Each waiter counts from its own start. | (b). The owner starts to wait when its disk pauses, so the pause is bounded whatever the clocks do. |

**Failed owners.** A hold is repeatable, so `call_owner` sends it to the next owner. The first design deadlocked on paper: if the owner commits the hold and dies before it replies, the repeated request makes a successor
acquire the disk, which waits for the decision, which waits for the request. So the executor also watches the record. That an abort fences nobody follows from the structure, with no guard to remove;
`AbortOnlyDelaysTheWritesOfRunningClients` tests it.

**Two operations.** One that finds the hold of an undecided other fails, since waiting would deadlock two that share two disks. Both can fail. A wrong guess in the first test: the later operation usually never sees the hold,
because reading its sources has already waited for the decision.

**Listings.** Between the commit and the end, only some new disks have records. `read_committed_catalog` adds the intents of committed operations at the listing's revision. The status's counts do not.

**For an HTTP API.** The caller chooses the id, so it is the idempotency key: a repeated request returns the first decision, another request is refused by its digest, and a cancellation of an unused id leaves a record
that keeps it from starting. The request is stored, so the operation needs no caller. A project would be a prefix of the id and a field. Other long work needs a case in `OperationRequest`, and states of its own.
Other changes still use the audit record alone, and a single restore to a sequence or time is still one transaction of its owner.

**A test that proved nothing.** Pausing the executor at each step for 40 s passed without `disk.abort_precedes_release`, because the executor's own timeout aborted the operation when it resumed.
The rule matters only for a commit that is already on its way to etcd, so its test delays that transaction and kills the executor.

**A bug from combining two mechanisms.** A restore gives each valid named attachment a successor. Adoption is a function of the record alone, but a migration's source is revoked only in the head, so it got a valid name again.
The intent now carries the head's fence. `RestoreOfAListGivesAMigrationsSourceNoSuccessor` failed before.
