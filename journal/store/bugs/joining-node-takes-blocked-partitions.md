# A node that joined a full cluster stayed full

Date: 2027-01-10. Commit: a05eeecb. Status: fixed.

**Found** by a model that ran `ReturnOfALostNodeFreesTheSurplusCopies` with other seeds: 6 of 24 failed. The returning node owned up to 2,907 partitions instead of 2,457, and stayed full while the others had space.

**Cause.** [Partitions that a full owner blocks](repair-waits-for-full-owner.md) move to members with ample space. A node that has just joined has the most, because it has yet to receive its own share.

**Fix.** A target's free space counts without the bytes by which it is below the median member, per partition. The mean was tried first: it passed those seeds, but not a join whose transfers are late, since the empty node lowers it.

**Test.** `JoiningNodeGainsNoPartitionsThatFullOwnersBlock`.

**Cost.** With stripes, a member that has gained partitions seems to await more bytes than it does, and so stops being a target earlier.
