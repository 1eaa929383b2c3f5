# A draining member hid that stripes depended on one failure domain

Date: 2027-01-09. Commit: c67f487. Status: fixed.

**Found** by a model testing the health of failure domains. Stripes had three of five fragments in one domain. Draining one of those nodes turned the health `ok` within seconds, and the loss of that domain then destroyed all data.

**Cause.** The status trusted the group's `exceeds_domain_limit`, which leaves out draining members although they still hold their fragments.

**Fix.** A group that awaits narrowing counts as dependent while its members, draining ones included, span two domains and exceed its parity in one.

**Test.** `GroupDependsOnOneDomainWhileAMemberInItIsDraining`. The same model found a false alarm of the earlier fix, which is open: `CancelledDrainInAFullDomainLeavesNoGroupDependentOnIt`.

**Cost.** Such a cluster is `degraded` until collection has narrowed those stripes.

**Fixed since.** The [redundancy ledger](../decisions/redundancy-ledger.md) records which fragment a former member held, so it and its successor count once. The former owner of a partition reports when an owner in another domain has all its objects. `CancelledDrainInAFullDomainLeavesNoGroupDependentOnIt` passes.
