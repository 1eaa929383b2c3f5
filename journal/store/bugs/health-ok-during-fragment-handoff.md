# The health was `ok` while moving stripes depended on one failure domain

Date: 2027-01-09. Commit: 5d22c84. Status: fixed.

**Found by** a model testing [the fix for stripes in one failure domain](stripes-depend-on-one-failure-domain.md).

**Symptom.** In domains of three nodes and two, one of the two was lost, so repair put a third fragment of each 2+2 stripe into the larger domain. A replacement joined, and the health was `ok` within 2 s.
Destroying the larger domain then lost 377 and 400 of 500 acknowledged MiB.

**Cause.** A group stops exceeding the domain limit as soon as the table names its new member, while its fragments are still on the former one. The status counted only groups that need narrowing.

**Fix.** The status also counts a group as dependent on one domain if its members span two domains, and one domain has more than `parity_count` nodes that are members or have work left in the group.
Partitions have the same check. Trusting the members that report no work would be more precise, but a member need not know of a fragment that a writer sent to a fallback node.

**Test.** `GroupDependsOnOneDomainUntilItsFragmentsAreHandedOff`.

**Cost.** The check is conservative: where at least three nodes share one of several domains, the health can be `degraded` during any handoff of fragments, also one within that domain, and until a node that holds none has checked the changed group.
Clusters with one domain, or one per node, are unaffected. No format or protocol changed.
