# A loss that was long repaired made two dead nodes need `--force`

Date: 2027-01-09. Commit: 96f5284. Status: fixed.

**Found by** a model fixing the removal guard, with a test that it should not refuse too much.

**Symptom.** With stripes, devices had been replaced and repaired. Later all nodes stopped, and two did not return. The guard counted both as holders of last copies.

**Cause.** The table's last loss counted as unrepaired while any group was incomplete. After a restart, groups stay incomplete while a member is down.

**Fix.** Each node publishes the last loss after which it has had no incomplete or lacking group. Its incomplete groups keep only a later loss unrepaired, unless it lacks fragments.

**Test.** `TwoStoppedMembersAreNotNeededAfterRepairedOnesHaveRestarted`.

**Cost.** An optional field of the report and of `WriteMarkRecord`, and one write to etcd per node and loss. A node of an older release counts as before.

**Still open.** If nodes are added while the two are down, their removal is still refused (`TwoStoppedNodesAreNotNeededAfterARepairedLossAndTwoAdditions`, expected to fail).
By reading, the new nodes have incomplete groups and have repaired no loss, so the old one counts. Left to try: ignoring a node that joined after that loss, unless it lacks fragments.

**Fixed since.** The [redundancy ledger](../../store/decisions/redundancy-ledger.md) forgets a loss once it is repaired, and counts a replaced member and its successor as one fragment. `TwoStoppedNodesAreNotNeededAfterARepairedLossAndTwoAdditions` passes.
