# A held disk serves its former state after the restore has committed

Date: 2027-01-10. Commit: 8611e94. Status: fixed.

**Found** by seed 84002 of the simulator at that commit, as a stale read.

**Symptom.** A restore of two disks had committed, and `operation show` said so. A client that was still connected to one of them then read its former contents.

**Cause.** A hold stopped only writes. The owner learns the decision from etcd, and its request had failed, so it served the former head for another 0.5 s. The read's confirmation was correct, since the owner had not changed.

**Fix.** Reads and block status wait while a disk is held, as its writes do. A read that arrived before the hold precedes the decision, and may return either state.
Asking etcd for the decision on each read would let reads continue until the commit, but would put etcd on their path.

**Test.** `OwnerThatHasMissedTheCommitServesNoFormerState`.
