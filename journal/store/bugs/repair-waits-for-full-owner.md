# Beside a full node, a replaced node never got its copies back

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the core, and earlier as KI-86. One of five nodes was full, and another was replaced. 341 partitions kept two copies for good, although the other nodes had space. A drain did not end either.

**Cause.** A put replaces a full owner with a fallback node. Repair and handoff send only to owners, so they offered those copies to the full one every minute.

**Fix.** A node reports the partitions whose copies an owner has refused. If such a partition has a debt, or that node is draining, the controller gives it to a member that has ample space. Other refusals move nothing, since their objects have three copies.

**Tests.** `NodeIsRefilledOrDrainedBesideAFullNode`, and `RepairLeavesANodeThatFillsAfterTheLoss`, which was expected to fail.

**Cost.** The moved partitions are copied whole, and return only with the next change of members. While a node is full during a repair or a drain, each update of the table asks all stores for their reports.
Stripe groups [do the same](full-member-lacks-fragments.md), and a [joining node is no target](joining-node-takes-blocked-partitions.md).
