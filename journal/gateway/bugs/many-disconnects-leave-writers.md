# More than 256 disconnects from a shared disk later fenced its running VM

Date: 2027-01-09. Commit: 3b123b4. Status: fixed.

**Found by** a model following the untried leads of earlier testers.

**Symptom.** 700 clients wrote to a `--shared` disk, a fold passed, and all disconnected cleanly. The disk moved, or its owner was killed. After the next 700, the one
long-lived client got `EPERM`, although at most 701 were ever attached. 6a6ba3d has it too.

**Cause.** The owner kept [256 detachments](disconnected-writers-fence-shared-disk.md) and forgot the others. It requested a fold, but that wrote no head for a disk without
unfolded entries, and a move did not wait for it. So the next owner counted 444 writers for good.

**Fix.** The owner forgets no detachment until a head omits its writer. The record still carries 256. With more, a fold begins at once and writes a head even without entries.
A move waits for that head in place of a handover, and an idle disk stays owned until then.

**Rejected.** A larger bound: the unfolded log can have any number of detached writers, and a handover puts over 100 records into one etcd transaction.

**Tests.** `MoreDisconnectsThanTheRecordCarriesLeaveNoWriterAfterAMove` and `MoreDisconnectsThanTheRecordCarriesLeaveNoWriterAfterATakeover`.

**Cost.** No format or protocol changed. A move just after more than 256 disconnects blocks writes for a fold, and is refused while the store has no space for the head.
An owner of an older release still forgets detachments, and the writers that it has left remain. Speed was not measured.

**Second fix.** A detachment was lost if its owner failed before it was durable: one etcd commit for up to 16, otherwise up to a second or a fold, and longer while etcd is away or the store is full.
The owner now confirms a durable detachment to the gateway, which repeats it until then: `DisconnectJustBeforeTheOwnerFailsLeavesNoWriter`. The record keeps the detachments that it has, instead of those of the oldest sessions.

**Third fix.** Nobody repeated the detachment of a client without a gateway, and after more than 256 disconnects a disk could not be moved while its owner could not fold.
A detachment is now [a log entry](../../disk/decisions/detachments-in-the-log.md): `DirectDisconnectJustBeforeTheOwnerFailsLeavesNoWriter` and `MoveAfterManyDisconnectsDoesNotWaitForAStalledFold`.
