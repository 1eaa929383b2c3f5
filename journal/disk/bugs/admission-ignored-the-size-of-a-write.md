# A nearly full cluster acknowledged large writes that it could not fold

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the write path.

**Symptom.** Five nearly full nodes of 256 MiB each acknowledged a write of 32 MiB. Two or three could not fold it, and their disks could be neither cloned nor trimmed.

**Cause.** Admission required only that some backlog space was free, so each thread could exceed its share of the store's headroom by one write.

**Fix.** A write gets `ENOSPC` if it exceeds the headroom per node. One that exceeds only its thread's share reserves its size from half of the node's headroom ([now](../decisions/fold-throughput.md) from the part that backlogs leave), or is the node's only such write, until it is folded.

A model testing the first version showed that it gave `ENOSPC` on a nearly empty cluster for a second after a restart, if a full or draining node was among the first three samples. Such a write now waits for up to 10 s, which covers a whole set of samples, before it is refused.

**Not covered.** The headroom is an estimate. With three copies, full backlogs on all threads of all nodes together with one such write on each node can exceed it by half.

**Tests.** `test_restarted_node_accepts_large_writes_beside_a_draining_one`, `LargeWriteIsRefusedOrFolded`, `OnlyASoleReservationExceedsTheHeadroom`.

**Cost.** Nodes below about 1 GiB refuse writes of 32 MiB before they are full, even if a single one would fit, or collection could free the space.
