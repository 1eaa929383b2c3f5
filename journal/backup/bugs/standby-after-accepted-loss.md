# After an accepted loss on a standby, `promote` published a disk that never existed

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** After `accept-loss --suffix ''`, the follower applied later points to the rewound clone. The promoted disk lacked 64 of 256 blocks of an earlier point.

**Cause.** The clone had the sealed disk's name and labels, and the label was the follower's only state.

**Fix.** The label has the disk's id and last sequence, and a disk with others is written again. The tag of a restored disk is in its record, which no clone inherits.

**Test.** `RewritesTheCloneThatReplacesASealedDisk`.

**Cost.** None.
