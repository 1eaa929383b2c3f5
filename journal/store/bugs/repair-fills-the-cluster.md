# Repair filled a half-empty cluster until writes failed

Date: 2027-01-10. Commit: 841b18b7. Status: fixed.

**Found** by a model that killed nodes of a cluster of five with 800 MiB each and stripes, under 20 writes per second.

| fill and loss | failed writes before | after | stored per node after |
|---|---|---|---|
| 46%, two nodes | 1,089 | 0 | 72% |
| 61%, one node | 703 | 0 | 71% |

**Cause.** Narrowing and repair stopped only when nodes were full, which is also where clients stop. Going from 3+2 to three copies triples a node's share, so the work could never finish, and took all space trying.

**Fix.** `space_budget` defines two floors above the reserve of folds. Narrowing leaves clients the larger of that reserve and 4% of the capacity. Repair leaves half as much, so that narrowing cannot take the space that locators and metadata need.
The same figures refuse a drain, and warn while two losses would not fit.

| question | chosen | rejected, and why |
|---|---|---|
| who stops narrowing | the collector, from the headroom in each response | Receivers could refuse it at the priority of repair, but that priority also changes how probes mark and wait. A refused stripe also falls back to three copies, and leaves garbage. |
| when the floor of repair applies | while a store node is draining, or lost and not removed | At all times, a wiped node in a cluster that is 82% full would never get its own share back, although it fits. |
| what fits | what ends above the floor | Work that would end between the floor and a full node could be allowed by a forecast. That needs a key that the controller keeps current, and leaves clients almost no space. |
| the size of the floor | grows with the capacity | Twice the reserve of folds is 4 GiB for clients on a node of 20 TB. |

**Tests.** `NarrowingThatDoesNotFitLeavesSpaceForClients`, `RepairThatDoesNotFitLeavesSpaceForClients`, `NarrowingThatFitsIsCompleted`, `WipedNodeIsRefilledBeyondTheRepairFloor`, `SpaceChecksTest`.

**Limits.** After `node remove`, the repair of copies again runs until nodes are full. The forecast ignores failure domains, and counts uncollected garbage. Two concurrent drains can both pass it, and then stop at the floor.
