# The health is `ok` after all three holders of an object have lost it

Date: 2027-01-09. Commit: 5c951d4. Status: fixed.

**Found by** the models that wrote the restart comparison, as a known limit.

**Symptom.** If all three holders of an object lose it, reads are `EIO`, never wrong, but the health was `ok` from the end of the repair until a cycle had swept. That cycle waited for ten times the duration of the last, and never came with `gc_interval = "0"`.

**Cause.** A repair copies what is left. The only evidence of what is gone is the reference to it.

**Fix.** A partition of which three members have reported losses, without a complete repair between them, makes the health `degraded` until a cycle has checked its references. That cycle starts at once, also with `gc_interval = "0"`.
This covers empty directories, lost or damaged packs, and rollbacks behind the published write mark. Restarts, and any number of losses of two nodes, cause no check.
At first a cycle that began after the first of the three losses counted as that check. The cluster test failed so on a loaded machine, and the cycle must now begin after the last.
If a third member has ever lost data, repeated losses of two others within one repair therefore cause a check too.
A removed holder at first did not count, since it reports nothing. Every store node that was ever removed now counts as a possible holder of each partition for which the table records three losses.
[An inconclusive check](../../disk/bugs/inconclusive-check-is-forgotten.md) is repeated.

**Still open.** A rollback to a point after the published write mark equals a power loss in every file and in etcd, so a health that is computed before the references are walked is equal in both. These were considered:

- `degraded` from any restart of three nodes until a cycle has run takes hours on a large cluster after every power loss. A prototype in the simulator marked all 4,096 partitions after one that lost nothing.
- Publishing the write mark before each acknowledgement would turn these into reported losses, but puts etcd on the path of every put, so that large writes stop during its outage. Publishing it with each fold's commit misses large writes, which the log references without a commit.
- A client that remembers the marks that were acknowledged to it is no witness after its own restart, and the power loss of all nodes is when such rollbacks are likely.
- Checking only the references that are newer than the comparison start would be cheap. It needs the pages to say when they were written, since merges rewrite old ones. The revision of a head in etcd cannot replace that:
  it selects whole disks, which are all busy ones, and the head before it may have been collected. So this needs a new page format, and was not built. It is what is left to try.

The check also waits for the next ordinary cycle if three members of a stripe group share no partition, as when two are in one failure domain. Two prototypes counted the members of each group that had reported a loss, ever or since the last cycle began.
Both reported the loss in the simulator. But nothing records whether a group was repaired between two losses, so both also marked all partitions at the third of three device replacements that had each been repaired, and the first again at a later one.
That is a check of all references, about 14 h of `degraded` at full scale, for maintenance within the assumptions. Undecodable fragments do not tell the cases apart, since a writer's crash leaves some too. Neither was kept.
A count of losses for each group in the partition table is left to try. Older controllers would drop it.

The table could also record only two losses if a removal was followed by two reports, which [has been fixed](../../control/bugs/removal-and-two-empty-nodes-hide-loss.md).

**Test.** `ReportedLossesStayUncheckedUntilACycleNamesTheDisk`, `CycleThatBeganBeforeTheThirdLossDoesNotCheckIt`, `RestartsAndRepeatedLossesOfTwoNodesNeedNoCheck` and `test_confirmed_empty_store_starts_and_the_health_names_the_damaged_disk`.
For removals, `RemovedHolderCountsAsOneOfThreeLosses`, `RemovalsWithinTwoLossesNeedNoCheck` and `test_status_reports_an_object_whose_third_holder_was_removed`.
`StatusShowsTheLossBeforeACycle` and `StatusShowsThreeLossesOfAStripeGroupBeforeACycle` are expected to fail. In the first, two nodes report their rollbacks, and one only a restart.

**Cost.** After three reported losses the health stays `degraded` for a cycle, also if nothing is gone. Restarting three nodes of 0.1.0 together into this release counts as that.
So do, once a node has been removed, repeated losses of two nodes within one repair, and a third removal before the nodes have recorded the end of a repair in etcd. Not measured.

**The stripe groups are fixed.** The [redundancy ledger](../decisions/redundancy-ledger.md) counts the losses of each group, so `StatusShowsThreeLossesOfAStripeGroupBeforeACycle` passes.

**Short rollbacks are fixed** by [durable offsets](../decisions/durable-offsets.md): each of the three nodes now reports its loss, and `StatusShowsTheLossBeforeACycle` passes.
The argument against publishing the marks with each fold was wrong, since a fold can probe the blocks of large writes again.
