# Review of stripes and saved marks

Date: 2027-01-08. Commit: 2c6c925. Status: current.

An independent check of [stripes](stripes.md), where they depart from the starting design, and of the
[saved marks](../../gc/decisions/resumable-collection.md) on which they rest. It read the code against the models, ran `spec/stripe_collection.pml` with
larger bounds, and wrote a scenario for each suspicion that survived.

## Findings

All concern stripes only. The first three tests fail without their rules.

| finding | fix | test |
|---|---|---|
| Groups that were formed in one failure domain kept more than m fragments there after others joined, since a table moved one member per group. Writers went on using them. Losing that domain lost blocks, which three copies survive. | The table moves as many members as the limit needs. A group whose code does not fit the domains gets no writes and is narrowed. | `SecondFailureDomainNarrowsStripesUntilTheFirstCanBeLost` |
| A retirement does not follow a fragment that moves. While a collector was paused, a fragment moved away, a put relied on it, it moved back, and the old flag permitted the drop. The health stayed `ok`. If all members are drained and return, this drops every fragment without any failure. Neither model has both collection and moves. | A holder refuses the drop if the group has changed since the retirement. | `FragmentThatMovesAwayAndBackIsNotDropped` |
| A drop was accepted under another collector's retirement. All holders restart, a put relies on the stripe, one holder is rolled back, and a second collector retires it there before the others refuse. The first collector's drop then removed that fragment, with the health `ok`. The model had never run with two compactors and restarts; it needs three. | A retirement and a drop carry the collector's random id. | `RetirementByAnotherCollectorPermitsNoDrop` |
| A comparison that spanned the start of an epoch merged the old epoch's marks into the new one, which delayed compaction and narrowing by a cycle. | It merges only marks of the current epoch. | The first test met this by its timing. |
| While a lost node is not removed, no undecodable stripe is collected, so the fragments of abandoned writes accumulate. | None: they look like the rest of a stripe that the node's return would make decodable. | `AbandonedAndPartlyDroppedStripesAreCollectedWhileANodeIsLost` |

Keeping every marked fragment at the drop, as for locators, would fix the second but not the third, where the mark is lost.

The model also fails with three rollbacks: each holder is rolled back and merges while the other has no mark, twice within one put. It
has two holders. With four or more, every member must be rolled back and compared during the probes of that put. That and the last
finding [were fixed later](stripe-losses-and-leaks.md).

## Saved marks

Reading found no fault. It covered failed and short writes, torn tails, read errors while loading, a full device at each step of
replacing a file, power loss between those steps, cancelled requests, epochs that change during a request, relocation, revived
copies, rollbacks, and successors of the coordinator.

A frame is not bound to its epoch or offset. That is safe only on a file system that never shows a deleted file's blocks after a
crash, which excludes ext4 with `data=writeback`.

## Rules and tests

Every guarded rule of the store and of collection is named by a test. Four rules of the starting design hold by construction and have
scenarios but no guard to remove: coded manifests, locators as a set, enumerating the manifest, and `accept-loss`.

## Not checked

The coverage of maps and histories by the walk, the streams' marking of their logs, the put journal, index scans during merges, the
fetcher's search, the erasure code, a full cluster with stripes, and anything on real devices or machines. `spec/gc_epoch.pml`,
`spec/gc_rollback.pml` and `spec/stripe_repair.pml` were read, but not run with larger bounds.
