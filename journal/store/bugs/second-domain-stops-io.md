# The wait for a second failure domain had no bound

Date: 2027-01-09. Commit: 322cfff. Status: fixed.

**Found by** a model testing [the rule that writes span two domains](../../log/bugs/log-write-in-one-failure-domain.md), which caused it.

**Symptom.** With six nodes in two domains of three, the failure of one domain stopped all writes, and reads too once a gateway had begun a takeover. With domains of four and one, or three and two,
the failure of the smaller stopped all writes while etcd was away. One cut link to a domain's single node stopped the writes of a client without a gateway. The last release stalled for 0.1 s.

**Cause.** Only the controller's mark in etcd ended the wait. The controller sets none without etcd, without a majority of the nodes, or for a node that it reaches itself.

**Fix.** Each sender also ends the wait by itself after `second_domain_timeout`, which equals the default time until a node is marked down:

- A stream acknowledges three copies in one domain once no member outside it has been usable for that long. The first such member that responds restores the rule. Those batches fold with high priority.
- A recovery tries for that long to copy its tail outside the domain. Recovered entries fold at once.
- A put passes over a node that is still suspected and has left a put unanswered for that long. Fallback nodes hand their copies over later.

The health is `degraded` while such a batch is unfolded, and while a partition has three holders in one domain, one of which has yet to hand it over. So `ok` still means that any one domain can be lost.

**Rejected.** Marking nodes down without a majority helps neither without etcd nor with a cut link, and lets a controller that is cut off mark healthy nodes.

**Tests.** `WritesWaitForAnUnresponsiveDomainOnlyUntilTheTimeout`, `RecoveryWaitsForAnUnresponsiveDomainOnlyUntilTheTimeout`, `PutWaitsForAnUnresponsiveDomainOnlyUntilTheTimeout`,
`test_io_continues_without_a_domain_that_has_half_of_the_nodes`. Four older tests expected a wait of 2 s or more, and now expect one of less than the timeout.

**Cost.** If the smaller domain is unresponsive for more than 2 s and the larger is then destroyed, the writes in between are lost, as they are when nodes are marked down.
Real processes stalled for 2.0 to 2.1 s in all three cases. The timeouts of a put, a recovery and a stream can add up.
With two domains the health is also `degraded` during an ordinary handoff, which the status cannot tell apart. No format or protocol changed.
