# Stripes depended on a domain that had all nodes but one

Date: 2027-01-09. Commit: 322cfff. Status: fixed.

**Found by** a model testing [the rule that writes span two domains](../../log/bugs/log-write-in-one-failure-domain.md).

**Symptom.** With erasure coding and domains of four nodes and one, destroying the larger at a health of `ok` lost 673 of 1,031 acknowledged writes. With copies it lost none.

**Cause.** Where not even 2+2 fitted the domains, group assignment ignored them, so each stripe had at most one fragment outside the larger.

**Fix.** Such a layout gets no new groups, and its existing groups are marked as exceeding the domain limit, also in a table that an older release has left. Writers then store three copies,
and collection copies the old stripes' blocks. The health is `degraded` while a marked group has stripes. A second node outside the domain brings 2+2 back.

**Tests.** `BlocksSurviveTheLossOfADomainThatHasAllNodesButOne`, `SingleNodeInASecondDomainLeavesNoUsableGroup`.

**Cost.** In that layout blocks take three times their size, and the single node holds a copy of each, as without erasure coding. A cluster enters it also when the smaller of two domains shrinks to one node,
or when a single domain gains the first node of another. No format or protocol changed.
