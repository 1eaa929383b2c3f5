# A write could have its three copies in one failure domain

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** a model reading the documented limits.

**Symptom.** With three of a segment's five members in one domain, a write was acknowledged inside that domain while the other members were late. Losing the domain before the fold lost the write.

**Cause.** The first three members spanned the domains, but a hedge went to any member, and any three replies acknowledged. Four fragments could leave only one outside a domain. Recovery copied the tail
without regard to domains. A segment that formed while a domain was down stayed as it was. A put to the store had the same flaw when its other owners were late, and a fold then dropped the log's copies.

**Fix.** If three members share a domain, a batch also needs a copy or two fragments outside it, and so does the tail that a recovery adopts. Only when the membership shows no log node outside that domain
that is up, has a sound device and is not draining do three copies inside it suffice: the other domains have then failed already, and I/O is promised to continue without two of five nodes.
A segment rolls when a node of a less used domain is available, so three domains of two nodes leave at most two members in each, and the loss of one needs no administrator.
A put follows the same rule, and also passes over full nodes. When a second domain returns, the stream folds at once and the health is `degraded` until then. The first version lacked that,
and real processes lost the writes that followed the return, behind a batch from the outage, when the first domain was destroyed at a health of `ok`.
Nothing changes where no three members share a domain, or where all nodes do.

**Rejected.** At most two members per domain leaves four members of five nodes in two domains, or three, so two failures would stop writes until etcd records a new segment.

`drain` and `remove` may leave three or four nodes. That loses nothing, since every object and batch still has three copies or their equivalent, and refusing would delay the repair after a death among five. The health is then
`degraded`, [now also for store nodes](../../store/bugs/health-ok-without-fault-tolerance.md).

**Tests.** `WriteIsAcknowledgedOnlyInTwoFailureDomains` and the rest of `FailureDomainsTest`; `StoreFailureDomainsTest`; `test_writes_and_folds_outlast_an_outage_of_the_smaller_domain`.

**Cost.** Only where three members share a domain. Each write waits for a member outside it. When all of those fail, writes and takeovers wait until others replace them, the controller marks them down,
or [two seconds have passed](../../store/bugs/second-domain-stops-io.md). When the first of them returns, writes wait until it has joined the segment.
With five nodes in domains of three and two on one loaded machine, killing the two stalled a write for 1.8 to 1.9 s instead of 20 ms, and their return for 0.2 to 0.5 s instead of 60 ms. No format or protocol changed.
