# Drop lists

Date: 2027-01-10. Commit: b01ba353. Status: current.

**Problem.** A member kept the retirement of a stripe in memory, so a restart ended it, and a drop needed the same process to have retired the stripe. Collection therefore needed all members but one,
[only after 12 s](../../gc/bugs/collection-needs-every-member.md), and only on the group's leader. Overlapping outages filled a cluster with garbage.

**Decision.** etcd records both steps, as immutable lists under `store/drops/<group>/`.

1. The collector commits a list of victims, and lists their range again. The request names the list's revision, and each member loads the group's lists before it reports marks. A starting node loads all lists before it serves.
2. The listing counts if every node has responded, or as many synchronized members as the code has data fragments. A synchronized member has every mark: a rollback that loses a recorded mark is [detected](durable-offsets.md),
   and one that loses an unrecorded mark ends the put's session.
3. The collector copies the survivors and commits a verdict, in a transaction that requires the list of victims. Members drop their fragments when they load it.
4. Whoever has had every member load a verdict removes it. Members that hold a list check it every 5 s, so nothing depends on the collector afterwards.

A list is void once its group changes. That also bounds what an outage leaves in etcd, since a lost member changes the group.
When a node fails to collect its groups, the coordinator divides them among their other members.

| option | verdict |
|---|---|
| A request that retires stripes, beside the listing | Deleted. The listing already has two rounds, finds fragments that move, and reports marks and synchronization. |
| Every node watches the prefix | Rejected by arithmetic: at 30,000 stripes/s, 64 nodes would receive 45 MB/s from etcd. Only members read a list now. |
| The request carries the list | Rejected. A delayed verdict could arrive after its removal, so members would have to remember every verdict. |
| Lists survive a change of the group, and a new member loads them before its first probe | Rejected. A node without etcd would fail every probe after any new table. |
| The group must be unchanged since before the epoch | Replaced by the synchronized quorum, which covers a put under an older table and needs no further cycle. |
| One key that changes from victims to verdict | Rejected. A full cluster frees each stripe before it copies the next, and would rewrite the whole list each time. |

**What the model found.** `spec/drop_lists.pml` first gave the writer one round of probes, and failed: one member confirms, a whole collection passes, the verdict is removed, restarts undo the other drops,
and the remaining probes succeed. The put's second round excludes this, because the collector then finds the marks of the first. The model keeps that case as a mutant.

**Cost.** A batch of up to 256 dead stripes, or of 4,096 survivors, takes two writes of etcd and a read by each member. A page of victims takes two more writes, and another read by each member.
A node that cannot reach etcd counts as absent. While a member is absent, a stripe is copied only if that frees space on the others, and only if they can decode it.

**Groups that change while a member is down.** Members become synchronized only by a comparison with all of them, so at first such a group waited for that member's return or loss.
But step 2 needs only the marks, and a put marks every member of whichever table it uses. A member that has kept its index since its last comparison, without a loss, therefore has all marks.
It now says so, from cluster version 3 on, and counts for the quorum. It does not count as synchronized, so the fragments that it lacks prove nothing.

The table records since which version each member has had its index. A node cannot tell that itself: while it is down, it can be replaced and then given its index back.
A controller of an older release drops that field, which makes every member date from the group's last change. The model passes with members that stay synchronized through the change.

**Still open.** A new member, and one that was rolled back, count only after a comparison. With too few others, the group still waits.
If the substitute of a failed collector fails too, its groups wait for the next cycle.

**Tests.** `StripeAbsentMemberTest`, `DeadStripeIsDroppedWhileTwoNodesAtATimeAreDown` and `DeadStripeIsDroppedWhileTheCollectorOfItsGroupIsDown`. The tests of the deleted rules were replaced by those in [the safety rules](../safety-rules.md).
Three tests had made a collector slow by taking one member from it. They now take three.
