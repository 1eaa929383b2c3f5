# `node remove` ignored the fragments of a stopped former holder

Date: 2027-01-09. Commit: 0b5242d. Status: fixed.

**Found** by a model reading the code while it tested the operator's tools; not shown on real processes. A draining node whose partitions had left, and which then stopped, could be removed without `--force` although more new members than the parity lacked its fragments.

**Cause.** Only a responsive node could say that it had fragments of a group that it had left.

**Fix.** The guard uses the node's [published record](store-role-dropped-with-fragments.md).

**Test.** `UnresponsiveFormerHolderMayHaveWhatNewMembersLack`.

**Cost.** That record names no group, so such a node needs `--force` while any group lacks that many members.

**A draining node with partitions left** was still unprotected, as a model found by reading that fix: a node publishes the record only after its last partition has left.
Such a node now counts as a former holder (`UnresponsiveDrainingHolderWithPartitionsMayHaveWhatNewMembersLack`).
Counting every unresponsive member was tried, and refused the removal of the second of two dead nodes. A node that has left a group through joins is [protected from the third loss on](removal-ignores-holder-replaced-by-join.md).
