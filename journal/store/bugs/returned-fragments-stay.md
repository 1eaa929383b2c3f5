# Fragments that a lost node brought back were not collected

Date: 2027-01-09. Commit: 022e25e. Status: fixed.

**Found by** a model reviewing the store's fixes.

**Symptom.** One of eight nodes was down for longer than `lost_after` while collection compacted stripes. After its return, 6 MiB of live data took 20 to 27 MB instead of 11 MB.
On a nearly full cluster of five, the returned node filled up, accepted no repair, and the health stayed `degraded`, in 3 of 3 runs.

**Cause.** The return changes the groups, so no member is synchronized, and each records the dropped stripe as unrecoverable. Collection [kept such a stripe](locators-dropped-beside-empty-nodes.md) while it had live blocks.
It also widened the stripes that had been narrowed meanwhile, so the returned node held its share of those blocks twice.

**Fix.** The stripe is dropped once [a cycle has found every live block readable](undecodable-stripe-dropped.md). It stays if it has live blocks and [three nodes have ever lost data](stripes-dropped-with-failure-domains.md),
because their other copies may then be on directories that are used by mistake.

A full returned node knows none of the new locators, so some of its blocks looked unique, and their put was refused as narrowing. With only the sweep's proof, it stayed full in 1 of 3 runs.
A stripe with two thirds of duplicates now counts as freeing space, and a check of references proves the partitions that no single node has whole.

Rejected: a member's memory that it has lost nothing, which ends with its process.

**Test.** `ReturnedFragmentOfADroppedStripeIsCollected`, `FragmentThatALostNodeBringsBackIsCollected` and `FullNodeThatReturnsDropsTheFragmentOfANarrowedStripe`. The first scenario now ends at 10 MB, and the second recovered in 12 of 12 runs, nine of them before the change for duplicates.

**Cost.** That of the proof. The fragments stay for one or two cycles after the return.
