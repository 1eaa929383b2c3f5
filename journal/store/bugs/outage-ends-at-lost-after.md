# An outage counted as uptime once its nodes were lost

Date: 2027-01-09. Commit: 01a37c5. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** Three of seven nodes were off for longer than `lost_after` and the retention. From `lost_after` on, the health was `degraded` although an export hung, and history expired that nobody
could have restored. With stripes, one rack and one more node had that effect from the start.

**Cause.** Only a partition without a usable owner made the health `unavailable`, on which [the uptime](../../meta/bugs/outage-counts-as-uptime.md) depends. The table gives the partitions of lost nodes usable, empty owners.
Stripe groups did not count at all.

**Fix.** A partition also counts if its lost holders, up to its `lost_copy_count`, and the unusable holders that have not copied it since its last loss are three. A stripe group counts if its unusable
members, its lost ones and the replacements of lost nodes that may be unable to decode exceed its parity, unless narrowing has emptied it.

**Rejected.** Counting every partition with three lost holders: a lost node keeps its inventory, so three losses with a repair after each would stop expiry.

**Tests.** `UptimeStaysStoppedOnceTheNodesAreLost` in `tests/sim`; `UnreadablePartitionTest` and `UnreadableGroupTest` in `tests/store`.

**Cost.** The status knows partitions, not objects. With three or more nodes absent, it can be `unavailable` although every block is readable. Nothing expires until one of them returns or is removed.
See [a lost rack](lost-rack-counts-as-outage.md), [emptied groups](../../disk/bugs/emptied-group-counts-as-unreadable.md) and [ended outages](ended-outage-stops-expiry.md). [A removed node never counts](../../control/bugs/outage-with-a-removed-node.md).
