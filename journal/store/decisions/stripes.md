# Erasure-coded stripes

Date: 2027-01-08. Commit: 3c30c95. Status: current.

## Problem

The store wrote, sent and kept every block three times. Each write reached a device 6.5 times, and a [cluster for 40,000 disks](../../../docs/capacity.md) needed
14 PB. The starting design wrote a fold's blocks once, as a Reed-Solomon stripe, and placed only locators by hash. It came with two
Spin models and with rules that each close a loss. This entry says where the code departs from that design, and why.
[stripes-measurements](../measurements/stripes-measurements.md) has the figures.

## Collection without sets in etcd

In the starting design, the transaction that begins an epoch publishes a set of **retired** stripes, on which no put may rely, and
compaction adds to a set of **deleted** ones. Both are page trees with a watermark, which every prober and index merge must load for
exactly its epoch. Probers must also know which groups have an unrepaired loss, and `accept-loss` must retire what cannot be decoded.

All of that answers one question: may a put rely on this stripe? The code asks the stripe's holders instead, as a put of a replicated
object always has.

1. A put relies on a stripe, new or old, only after a **marking probe** of its fragment on every member, under a table that is
   current for the group. It also brings the locator to three nodes. A locator is thus a hint that may outlive its stripe.
2. A compactor **retires** the stripe at every member and every other holder. That is a flag in memory, which makes probes fail.
   Each node answers whether the fragment was put or probed in this epoch. If any was, the flags stay, and the next cycle goes on.
3. It reads the manifests, puts the marked blocks again under the cycle's epoch, and has the holders **drop** the fragments. A holder
   does so only if its process still has the flag and knows no newer epoch. Owners drop the old locators unless they are marked.

The cost is one more round of small messages for a duplicate, and that a stripe with a member down attracts no duplicates. Those are
stored again, and collection removes one copy later.

`spec/stripe_collection.pml` replaces the starting model. It refuted two versions that I had thought right:

| version | counterexample | fix |
|---|---|---|
| retire where the listing found fragments | A stripe in flight is listed on one node, which is then rolled back and forgets its mark. It drops its fragment, and the put completes. | Retire at every member, with or without the fragment. |
| one round of retirement | Node A is retired and restarts. A put probes A and B. B is rolled back, is retired, and drops its fragment. | A second round, which finds the mark on A. |

It also shows that a duplicate needs two rounds of probes, for the mirrored reason. The second runs beside the put of the locators.
With one writer and two compactors it passes too (24 M states), which is too slow for CI.

## The starting design's rules

| rule | in the code | test |
|---|---|---|
| m + 1 fragments carry the manifest | Each data fragment begins with the manifest of its blocks, so it is coded with them. That costs 47 bytes per block at 8+3, not 136. | `LossOfThreeMembersLosesOnlyTheirOwnBlocks` |
| A group keeps its id and code; a former holder drops last | Stricter: it drops only once every member has its fragment. A simulator seed lost a block without that: a lost host returned under a new id, took over a second fragment of a stripe from a draining node, and was wiped again. | `FormerHolderKeepsFragmentWhileTheStripeIsIncomplete`, `JoinMovesOneFragmentPerGroupInProportionToCapacity`, `FormerHolderKeepsFragmentThatItsSuccessorRefuses` |
| An id has an epoch, a start number and a counter | No rule needs the epoch, so an id is a group, a second and 48 random bits, and fits into the locator's key. At 400 stripes/s in 1,000 groups, two collide once in 100,000 years. | `StripesOfOneSecondHaveDistinctIds` |
| Locators follow all fragments | unchanged, and rule 1 above would catch a violation | `PutNoticesMemberThatIsWipedBeforeTheOthersHaveFragments` |
| Locators form a set | The key has the stripe id. Making `contains` match prefixes broke this once: handoff dropped a new locator because the owner had the old one. | `CollectionRemovesDuplicatesAndAbandonedStripes` |
| The prober ignores retired and damaged stripes | rule 1 | `DuplicateKeepsItsStripeThroughTheCycle` |
| Fragments obey the rules of partitions | A stale table is refused. Nothing is kept in etcd: a member compares its groups with all nodes after every start, and is unrepaired until then. The probe after all acknowledgements replaces the new table version. | `FormerMembersRefuseAStaleWriter`, `RolledBackMemberDecodesItsFragments`, `RolledBackMemberRegainsItsMark` |
| Retirement is published with the epoch | rule 2 | `RestartEndsRetirementAndPreventsTheDrop` |
| Marks apply only to stripes retired by then | They apply only in their own epoch, to stripes unused in it. | `MarksOfAnEarlierCycleDropNothing` |
| Streams retain their hashes first | unchanged; `retain` probes the stripes | `CycleMarksTheReferencesOfFencedStreams`, `DeduplicatesAgainstReplicasStripesAndConcurrentPuts` |
| Enumerate the manifest; keep unreadable stripes | An undecodable stripe is dropped only if every node that is not removed has listed its fragments, and after its readable blocks are copied. | `CollectionCopiesSurvivorsWhoseOwnersLackTheirLocators`, `FragmentsAreKeptAndReadsWaitForThreeLostMembers` |
| Survivors are put before the deletion | rule 3 | `StripeIsKeptIfItsSurvivorsCannotBePut` |
| Repair compares inventories | Of all nodes, since former holders have fragments too. | `InventoryHasFragmentThatMovesDuringTheListing` |
| `accept-loss` retires lost stripes | Not needed: probes of them fail, and they do not stop a cycle. | `LossOfThreeMembersLosesOnlyTheirOwnBlocks` |

## Other departures

- **Locators and fragments are records in the existing packs.** A locator's key is half of the block's hash followed by its position,
  so placement, stand-ins, repair, rollback detection, marks and the sweep needed no new code, and a read needs only the index. A
  table of its own would take about 50 bytes per copy instead of 152. The record holds the other half of the hash, because 128 bits
  are too few to deduplicate on.
- **One node per group compacts,** instead of each holder its own fragment. That reads the survivors' fragments over the network, but
  needs no agreement among k compactors.
- **The threshold is 64 new blocks,** not 1 MiB, so that a fold at a low rate and a 256 KiB write are coded too.
- **There is no forwarding from owner to holder,** since an RPC cannot be answered by a third node.
- **The scrub drops locators whose stripes can never yield their blocks,** so that the check of references reports the loss.
- **The scrub checks a random 4 KiB of each parity fragment** against the data, and all of it against its checksum. Checking all of it
  would send every byte over the network m times a week.
