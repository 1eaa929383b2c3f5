# A full member of a stripe group never got its fragments

Date: 2027-01-10. Commit: a05eeecb. Status: fixed.

**Found** by reading, by the model that fixed [the same for partitions](repair-waits-for-full-owner.md). In the simulator, one of seven nodes filled just after another was removed. Four groups stayed short of a fragment, and a drain never ended.

**Cause.** Only a change of the members reassigned a fragment index, and only its member may restore or receive a fragment.

**Fix.** A store reports the groups whose repair has found no space. The controller gives that index to the least loaded node that has ample space, unless the group would then depend more on one failure domain.
It does the same if a full member awaits fragments of a draining node.

**Test.** `StripeGroupLeavesAMemberThatFillsAfterALossOrADrain`.

**Cost.** The full node hands off all its fragments of that group, and gets the index back only with a change of the members. A group that has every node, such as 3+2 on five, still waits for space or a new node, at the health `degraded`.
