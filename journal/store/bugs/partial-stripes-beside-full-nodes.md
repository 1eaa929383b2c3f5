# Beside full nodes, every put left partial stripes on the others

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the core. With two of five nodes full, the others took 4.7 bytes per written byte, instead of 3.1.

**Cause.** Every group had a full member. A put sent its fragments, got a refusal, tried further groups, and ended with copies. The next put did the same.

**Fix.** A put of blocks omits a full node whose last response showed too little headroom for a fragment. A refusal counts as none.

**Test.** `PutsBesideTwoFullNodesLeaveNoPartialStripes`.

**Cost.** None. A put that has no recent response of such a node still leaves one partial stripe for collection.
