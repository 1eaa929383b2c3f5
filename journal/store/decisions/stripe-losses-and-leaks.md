# The last loss and the leaks of stripes

Date: 2027-01-09. Commit: 59c12f5. Status: current.

## Rollbacks of every member

[The review](stripes-review.md) left one loss: each member is marked, rolled back and compared before the next has its mark. A retirement has the
mirrored one, where each member answers between its rollback and its comparison. Both now require that one process per node answers both rounds, so all
nodes had, or lacked, the mark at one moment. That costs no message, and one more attempt after a restart. `spec/stripe_collection.pml` passes with four rollbacks (3.0 M states).

Rejected on paper: counting all fragments of a restarted node as used, which stops compaction under frequent faults, and refusing retirements until the comparison
has ended, which stops it on a full node.

## Progress under faults

With a fault every 8 s, seven nodes reclaimed no stripe for 370 s and filled up: a collector gave up at its first error, and each listing needed every node.

- Failed groups and stripes are tried again until nothing has succeeded for 12 s. The same schedule at an eighth of the size, on one machine, then had no `ENOSPC`.
- A member that has compared its group since its start, its last loss and the group's last change is **synchronized**. With k such members, and at least three, a listing
  needs no node outside the group.
- A synchronized member lists the fragments that it could not recover. Any other that it lacks was never written or has been dropped, so the rest of that stripe is
  garbage even while a lost node may return. Counting fragments and lost nodes instead would be wrong, since a node can hold two fragments during a handoff.

## Locators

An interrupted put or compaction leaves a locator on only some owners, and the locators of a lost stripe hide the loss from the sweep. Each sweep now samples up to
256 K locators that share their block with another record, and 16 K others. It drops those whose stripes are gone and copies the duplicates to all owners. The sample
depends on the mark, so all owners drop the same ones, and the next cycle names the disks. Checking all would take 20 G look-ups per node and cycle at full scale.

## The starting design's rules

Each guard has a test in [safety rules](../safety-rules.md) that fails without it.

| rule | guards, without `stripe.` |
|---|---|
| m + 1 fragments carry the manifest | `missing_manifest_is_decoded` |
| A former holder drops last | `drop_follows_handoff`, `drop_needs_complete_stripe` |
| An id is written once | `id_is_unique` |
| Locators follow all fragments | `probe_follows_all_acknowledgements`, which is also a duplicate's second probe |
| Locators form a set | `locators_form_a_set` |
| The prober ignores retired and damaged stripes, and ensures three locators | `retired_fragment_fails_probe`, `put_probes_every_fragment`, `found_locator_is_replicated`, `put_spans_no_restart` |
| Fragments obey the rules of partitions | `stale_table_is_refused`, `members_compare_inventories`, `members_merge_marks` |
| Retirement | `retire_at_every_member`, `retire_in_two_rounds`, `retirement_spans_no_restart`, `drop_requires_retirement` |
| Marks apply only to retired stripes | `marks_are_of_current_epoch`, `used_stripe_is_kept` |
| Streams retain their hashes first | `disk.mark_references_of_live_streams`, `disk.mark_references_of_fenced_streams` |
| Enumerate the manifest; unknown is live; keep unreadable stripes | `survivors_come_from_manifest`, `gc.unknown_mark_is_live`, `absence_needs_every_node`, `unrecoverable_stripe_is_kept` |
| Survivors precede the deletion | `drop_follows_copies` |
| Ids below a watermark are deleted | There is no such set: `put_probes_every_fragment` finds a stripe gone. |
| Repair compares all inventories | `members_compare_inventories`, `inventory_needs_two_rounds`, `partial_listing_needs_synchronized_members` |
| `accept-loss` retires undecodable stripes | `put_probes_every_fragment`, `lost_blocks_are_not_copied` |

## Seeds

The simulation now fills all nodes at once, and 6% of its clusters have 8 or 13 nodes. With these changes, 5,016 fresh seeds of `varve_simulate --stripes` passed.
One of them, 95000003, takes 150 CPU seconds and first exceeded the runner's timeout on an overloaded machine.

| seeds that reached | count |
|---|---|
| compaction | 4478 |
| the repair of a fragment | 3593 |
| `ENOSPC` | 1530 |
| the collection of an undecodable stripe | 1424 |
| narrowing | 192 |
