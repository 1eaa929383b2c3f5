# A node that returned from a partition fenced healthy owners

Date: 2027-01-09. Commit: c926ef6. Status: fixed.

**Found** by a model checking recorded histories, which saw it once, for two owners.

**Cause.** A check waits up to 16 leases for an owner that its log nodes still hear. That time included the partition, in which the checking node heard nobody. After a partition each connection
resumes at its own next retransmission, so the node could have its lease again, and the check expire, before its connection to the owner had resumed.

**Fix.** That time starts again whenever the queries to the log nodes time out. A check whose last queries time out ends as before, and a node without a lease then takes nothing over.

**Test.** `OwnerCheckerTest.DoesNotCountTheTimeInWhichItWasCutOff`, in which the owner was fenced without the fix. It was not repeated on real processes.

**Cost.** If the log nodes respond late, the takeover of an owner that only they can reach can take up to twice as long: 6.4 s at the default lease. Not measured.

**What remains.** A partition that heals during the last 100 ms of a check can still end it.
