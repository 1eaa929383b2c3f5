# A full cluster with three repaired losses stopped expiring

Date: 2027-01-09. Commit: 018c40a. Status: fixed.

**Found by** a model testing the operator's tools. It came from [the fix for outages](../../meta/bugs/outage-counts-as-uptime.md).

**How it showed.** Three of eight nodes died in turn, each after the repair of the last, and were not removed. The cluster then filled up. A deleted disk did not expire, so writes failed until one of the three was removed.

**Cause.** With three failed nodes, the controller took any `unavailable` health for an outage, also that of a full cluster, and stopped the uptime.

**Fix.** It also requires that the absent nodes are needed: a partition or stripe group is unreadable, three of them hold unfolded segments, or too few nodes of some role run.

**Tests.** `UptimeAdvancesInAFullClusterWhoseThreeLossesAreRepaired` in `tests/sim`, and `FullClusterWaitsForLostNodesOnlyIfItNeedsTheirDataOrRoles` in `tests/control`.

**Cost.** One optional field in the status, which only the controller that computes it reads.
