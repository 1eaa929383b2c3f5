# Two wrong clocks set the cluster's time

Date: 2027-01-09. Commit: 52412f0. Status: fixed.

**Found by** a model testing the history commands.

**How it showed.** Two of five hosts were an hour ahead, and started first with a third. The cluster adopted their time, and a restore by time lacked
acknowledged writes.

**Cause.** The median of any three hosts counted as synchronized.

**Fix.** A cold start computes the range in which the median of all reference nodes must lie, whatever the missing ones read, and waits until that is at most
a second wide. Configured nodes that have not registered count as missing. After 15 s they serve on [an unverified time](wrong-clock-blocks-start.md), which they correct later.

**Rejected.** A plain timeout for clocks that disagree readmits the bug.

**Test.** `TwoWrongClocksThatStartFirstDoNotSetTheTime` in `tests/meta`.

**Cost.** After a crash of all nodes, a cluster with a node down starts 15 s later if the other clocks disagree.
