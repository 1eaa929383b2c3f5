# A log write can have its three copies in one failure domain (open)

**Found by** a model reading the documented limits.

**Symptom.** With five members in two domains, or three of them in one, a write is acknowledged inside that domain while the other members are late. Losing the domain before the fold loses the write. That is a loss of three nodes.

**Cause.** The first three members span the domains, but a hedge goes to any member, and any three replies acknowledge.

**Why it stays.** Both fixes break a promise about two nodes to gain one about three. Requiring a reply from a second domain stops writes when the two nodes of the smaller domain fail. At most two members
per domain leaves four members, or three, so two failures stop writes until etcd records a new segment, and I/O without etcd no longer survives them. The store follows the same rule: distinct domains whenever those respond.

`drain` and `remove` may also leave three or four nodes. That loses nothing, since every object and batch still has three copies or their equivalent, and refusing would delay the repair after a death among five. The health is then
`degraded`, [now also for store nodes](bug-health-ok-without-fault-tolerance.md).

**Test.** `WriteIsAcknowledgedOnlyInTwoFailureDomains`, expected to fail.
