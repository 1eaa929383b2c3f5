# Journal: store

Generated by `scripts/index-journal`.

- [Open problems](open-problems.md)
- [Safety rules: block store](safety-rules.md)

## Decisions

| entry | date | status |
|---|---|---|
| [Compaction by cost and benefit](decisions/compaction.md) | 2027-01-08 | current |
| [A put fails only when it makes no progress](decisions/deadlines-on-progress.md) | 2027-01-10 | current |
| [Stripes or copies by default](decisions/default-layout.md) | 2027-01-09 | current |
| [Reading located blocks without a fetch record](decisions/direct-fetches.md) | 2027-01-10 | current |
| [Direct reads, and scans that bypass the cache](decisions/direct-reads-and-scans.md) | 2027-01-08 | current |
| [Drop lists](decisions/drop-lists.md) | 2027-01-10 | current |
| [Durable offsets are recorded before each root](decisions/durable-offsets.md) | 2027-01-10 | current |
| [Helper loops for the index, instead of shards](decisions/helper-loops.md) | 2027-01-10 | current |
| [The index within 0.7 GB of RAM per raw TB](decisions/index-memory.md) | 2027-01-10 | current |
| [The index survives most changes of devices](decisions/index-through-device-changes.md) | 2027-01-10 | current |
| [Location hints, and larger caches](decisions/location-hints.md) | 2027-01-10 | current |
| [An LZ4 encoder for blocks](decisions/lz4-encoder.md) | 2027-01-10 | current |
| [No periodic work follows the number of packs](decisions/pack-list-in-ranges.md) | 2027-01-10 | current |
| [Reading stripes](decisions/reading-stripes.md) | 2027-01-09 | current |
| [zstd for old blocks that collection copies](decisions/recompression.md) | 2027-01-10 | current |
| [One record of redundancy](decisions/redundancy-ledger.md) | 2027-01-10 | current |
| [Repairing dense nodes](decisions/repair-of-dense-nodes.md) | 2027-01-10 | current |
| [Repair with a guaranteed rate](decisions/repair-rate.md) | 2027-01-08 | current |
| [Small locators](decisions/small-locators.md) | 2027-01-09 | current |
| [Packs, index and sweep of a store node](decisions/store-packs-and-index.md) | 2027-01-08 | current |
| [Store placement and repair](decisions/store-placement-and-repair.md) | 2027-01-08 | current |
| [The store's put path and background work](decisions/store-put-path.md) | 2027-01-08 | current |
| [Store threads instead of shards](decisions/store-threads.md) | 2027-01-10 | current |
| [The last loss and the leaks of stripes](decisions/stripe-losses-and-leaks.md) | 2027-01-09 | current |
| [Review of stripes and saved marks](decisions/stripes-review.md) | 2027-01-08 | current |
| [Erasure-coded stripes](decisions/stripes.md) | 2027-01-08 | current |
| [Every restart of a store node may be a rollback](decisions/store-rollback.md) | 2027-01-08 | superseded |

## Measurements

| entry | date | status |
|---|---|---|
| [What held the space under faults](measurements/space-under-faults.md) | 2027-01-09 | recorded |
| [The steady state of 13 nodes](measurements/steady-state.md) | 2027-01-10 | recorded |
| [Unit costs of a dense node](measurements/unit-costs.md) | 2027-01-10 | recorded |
| [zstd in the fold, or for survivors](measurements/zstd.md) | 2027-01-10 | recorded |
| [What stripes gain and cost](measurements/stripes-measurements.md) | 2027-01-08 | superseded |

## Bugs

| entry | date | status |
|---|---|---|
| [A full node that is alone in the second failure domain keeps the health `degraded`](bugs/full-single-node-keeps-health-degraded.md) | 2027-01-09 | limit |
| [The guarantees said that five failure domains survive the loss of two, which wide stripes do not](bugs/two-domains-with-stripes.md) | 2027-01-10 | limit |
| [Compaction could stall on a full cluster](bugs/compaction-stalls-on-full-cluster.md) | 2027-01-09 | fixed |
| [A node that was full when it left blocked the narrowing of stripes](bugs/departed-full-node-blocks-narrowing.md) | 2027-01-09 | fixed |
| [A draining member hid that stripes depended on one failure domain](bugs/draining-member-hides-domain-dependence.md) | 2027-01-09 | fixed |
| [A drain beside a down node throttled the writes of an empty cluster](bugs/draining-node-throttles-writes.md) | 2027-01-09 | fixed |
| [A read of a large write waited for a paused node after its stripe was dropped](bugs/dropped-payload-waits-for-paused-node.md) | 2027-01-10 | fixed |
| [A third loss was counted as the first, and the health was `ok`](bugs/empty-node-completes-repair.md) | 2027-01-09 | fixed |
| [A repaired loss after an ended outage stopped expiry](bugs/ended-outage-stops-expiry.md) | 2027-01-09 | fixed |
| [A node did not start after its two devices had failed in turn](bugs/equal-pack-numbers.md) | 2027-01-09 | fixed |
| [A failed start freed the pack table under an index job](bugs/failed-start-frees-pack-table.md) | 2027-01-10 | fixed |
| [Failed starts used up the pack numbers](bugs/failed-starts-use-up-pack-numbers.md) | 2027-01-09 | fixed |
| [Small reads of a fragmented write took gigabytes](bugs/fragmented-reads-exhaust-memory.md) | 2027-01-09 | fixed |
| [A full cluster with three repaired losses stopped expiring](bugs/full-cluster-counts-as-outage.md) | 2027-01-09 | fixed |
| [A node with one full device could not start after a change of its devices](bugs/full-device-stops-start.md) | 2027-01-10 | fixed |
| [One full node blocked all narrowing](bugs/full-member-blocks-narrowing.md) | 2027-01-09 | fixed |
| [A full member of a stripe group never got its fragments](bugs/full-member-lacks-fragments.md) | 2027-01-10 | fixed |
| [A cluster stayed full after a lost node had returned](bugs/full-nodes-keep-surplus-copies.md) | 2027-01-09 | fixed |
| [A full node that returned kept an obsolete fragment for another cycle](bugs/full-owner-keeps-obsolete-stripe.md) | 2027-01-09 | fixed |
| [During an upgrade, the health was `ok` after a real loss](bugs/health-ok-after-loss-during-upgrade.md) | 2027-01-10 | fixed |
| [The health was `ok` although the loss of a node would have stopped all writes](bugs/health-ok-beside-full-nodes.md) | 2027-01-10 | fixed |
| [The health was `ok` while moving stripes depended on one failure domain](bugs/health-ok-during-fragment-handoff.md) | 2027-01-09 | fixed |
| [The health was `ok` although stripes or objects were short](bugs/health-ok-with-short-stripes.md) | 2027-01-09 | fixed |
| [The health was `ok` with three store nodes, at etcd's quota, and on a full cluster](bugs/health-ok-without-fault-tolerance.md) | 2027-01-09 | fixed |
| [Intermittent read errors deleted intact copies](bugs/intermittent-read-errors-delete-copies.md) | 2027-01-09 | fixed |
| [A node that joined a full cluster stayed full](bugs/joining-node-takes-blocked-partitions.md) | 2027-01-10 | fixed |
| [With unequal capacities, acknowledged writes did not fit](bugs/large-node-hides-full-nodes.md) | 2027-01-09 | fixed |
| [Bit rot in a pack's last extent passed for a torn write](bugs/last-extent-damage-unreported.md) | 2027-01-09 | fixed |
| [Locators were dropped while the holders of their stripes were only empty for a while](bugs/locators-dropped-beside-empty-nodes.md) | 2027-01-09 | fixed |
| [`node remove` gave up last copies once another loss had been repaired](bugs/loss-count-reset.md) | 2027-01-09 | fixed |
| [A deleted store directory left the health `ok`](bugs/lost-directory-stays-healthy.md) | 2027-01-10 | fixed |
| [`accept-loss` did not list a disk whose handed-over entries were lost](bugs/lost-handover-is-not-listed.md) | 2027-01-09 | fixed |
| [The loss of one rack stopped expiry](bugs/lost-rack-counts-as-outage.md) | 2027-01-09 | fixed |
| [A missing or truncated pack went unreported](bugs/missing-pack-unreported.md) | 2027-01-09 | fixed |
| [Narrowing counted a lost fragment as freed space](bugs/narrowing-counts-lost-fragment.md) | 2027-01-09 | fixed |
| [The compaction of stripes used up the reserves](bugs/narrowing-takes-reserves.md) | 2027-01-09 | fixed |
| [Under an older controller, a scrub did not name a damaged disk](bugs/older-controller-hides-damage.md) | 2027-01-09 | fixed |
| [The only full node stayed full after a lost node had returned](bugs/only-full-node-keeps-narrow-stripes.md) | 2027-01-09 | fixed |
| [An outage counted as uptime once its nodes were lost](bugs/outage-ends-at-lost-after.md) | 2027-01-09 | fixed |
| [A node counted its own pause as slowness of the store nodes](bugs/own-pause-delays-fallback-puts.md) | 2027-01-09 | fixed |
| [Beside full nodes, every put left partial stripes on the others](bugs/partial-stripes-beside-full-nodes.md) | 2027-01-10 | fixed |
| [A node counts a partition from the store nodes as their slowness](bugs/partition-delays-fallback-puts.md) | 2027-01-09 | fixed |
| [Repeated pauses of a node made reads wait for it](bugs/pauses-raise-hedge-delay.md) | 2027-01-10 | fixed |
| [A client's fragment waited in the device queue of compaction](bugs/put-waits-in-compaction-queue.md) | 2027-01-10 | fixed |
| [After a short overload, no uncached read completed again](bugs/read-overload-never-ends.md) | 2027-01-10 | fixed |
| [A third empty directory was accepted after an interrupted start](bugs/refill-guard-misses-interrupted-start.md) | 2027-01-09 | fixed |
| [`node remove` gives up the last copy of an unfolded large write](bugs/removal-beside-unfolded-large-writes.md) | 2027-01-10 | fixed |
| [Repair gave a lost node's data to a full node](bugs/repair-chooses-full-node.md) | 2027-01-10 | fixed |
| [Repair filled a half-empty cluster until writes failed](bugs/repair-fills-the-cluster.md) | 2027-01-10 | fixed |
| [A repair put crossed the floor of the clients' space](bugs/repair-put-crosses-floor.md) | 2027-01-10 | fixed |
| [Beside a full node, a replaced node never got its copies back](bugs/repair-waits-for-full-owner.md) | 2027-01-10 | fixed |
| [A device that filled right after the first puts could not be compacted](bugs/reserve-file-follows-first-puts.md) | 2027-01-10 | fixed |
| [A restored shard made the next start replay every pack](bugs/restoration-resets-replay-position.md) | 2027-01-10 | fixed |
| [Fragments that a lost node brought back were not collected](bugs/returned-fragments-stay.md) | 2027-01-09 | fixed |
| [After the rollback of the first device, holes counted as fragments](bugs/rollback-revives-holes.md) | 2027-01-10 | fixed |
| [A scrub before the removal of three lost nodes left the health `ok`](bugs/scrub-before-removal-hides-loss.md) | 2027-01-09 | fixed |
| [A scrub blamed intact parity fragments](bugs/scrub-blames-intact-parity.md) | 2027-01-09 | fixed |
| [A scrub passed although a pack's file was deleted](bugs/scrub-misses-deleted-pack.md) | 2027-01-09 | fixed |
| [A scrub passed after it had found a stripe undecodable](bugs/scrub-passes-after-lost-stripe.md) | 2027-01-09 | fixed |
| [A scrub named disks that only an earlier check had found damaged](bugs/scrub-repeats-old-damage.md) | 2027-01-09 | fixed |
| [A scrub restored copies while the health was `ok`](bugs/scrub-restores-at-health-ok.md) | 2027-01-09 | fixed |
| [A scrub restores unneeded records after a refill or a crash](bugs/scrub-restores-unneeded-records.md) | 2027-01-10 | fixed |
| [The wait for a second failure domain had no bound](bugs/second-domain-stops-io.md) | 2027-01-09 | fixed |
| [The return to a newer directory went unreported](bugs/second-rollback-unreported.md) | 2027-01-09 | fixed |
| [A file system with two data directories counted twice](bugs/shared-file-system-counts-twice.md) | 2027-01-10 | fixed |
| [The copy of a skipped disk's entries stayed in one failure domain](bugs/skipped-entries-stay-in-one-domain.md) | 2027-01-09 | fixed |
| [A read with a stale locator waited 5 s for paused nodes](bugs/stale-locator-waits-for-paused-members.md) | 2027-01-10 | fixed |
| [Stripes depended on a domain that had all nodes but one](bugs/stripes-depend-on-one-failure-domain.md) | 2027-01-09 | fixed |
| [With failure domains, collection dropped undecodable stripes that had live blocks](bugs/stripes-dropped-with-failure-domains.md) | 2027-01-09 | fixed |
| [With stripes, a cluster that other files had filled stayed full after a purge](bugs/stripes-stay-on-filled-devices.md) | 2027-01-10 | fixed |
| [The health is `ok` after all three holders of an object have lost it](bugs/three-store-rollbacks.md) | 2027-01-09 | fixed |
| [Collection dropped the last fragments of a lost stripe](bugs/undecodable-stripe-dropped.md) | 2027-01-09 | fixed |
| [A read did not report an unreadable fragment](bugs/unreadable-fragment-unreported.md) | 2027-01-09 | fixed |
| [One unreadable sector failed every scrub and every start](bugs/unreadable-sector-stops-node.md) | 2027-01-09 | fixed |
