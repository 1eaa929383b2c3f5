# Frequent faults can fill a cluster with garbage

Date: 2027-01-09. Commit: af15cce. Status: fixed.

[Drop lists](../../store/decisions/drop-lists.md) have since replaced the fix below, and closed what it left open.

**Found by** `bench/scheduled_fault_run local --seed 890598802`, which a model ran on commit 3ef620d at a load average of about 125. It is the first such failure on one machine.

**How it shows.** All eight loads got `ENOSPC` after about 570 s, with 5.1 GB stored, of which 1.2 GB remained after collection. Five cycles in a row took 65 to 138 s.
Once the loads had ended, one took 11 s and freed 1.6 GB, 1.0 of them in stripes. The histories and the scrub passed.

**Cause.** A stripe was listed, retired and dropped only while all its members responded, and a group spans most of seven nodes. The schedule leaves all nodes up for 45% of the time from 80 to 580 s.
If a return takes 3 s, that is 24%, in intervals with a median of 3 s. The overload made each step slower still: requests to the nodes timed out after 3 s.

| cycle ended after | what it waited for | freed in stripes |
|---|---|---|
| 65 s | a restart of all nodes, and three elections | 15 MB |
| 95 s | five of seven collectors gave up on a node that was down; three had sampled at most one stripe | 21 MB |
| 138 s | seven elections; in its last 80 s, three collectors dropped six stripes | 232 MB |
| 134 s | about 110 s of marking, over two elections; one node swept; then a node was down, and no collector sampled a stripe | none |
| 99 s | it ended early, after the first `ENOSPC` | 300 MB |

A summary omits the bytes that were reported to a former controller, so the third showed 64 MB. Used stripes were a lesser cause: 20% of those sampled in that cycle.
`remaining_repair_bytes` reached 7 GB because it estimates traffic: every source of each missing fragment, at a default size until one is restored. Collection does not read it.

**Fix.** A collector that has made no progress for 12 s runs a last pass without the node that is down. That needs exactly one failed node, four responsive members that all have their fragments, no other copy,
and a group that has not changed since before the epoch. The retirement keeps its two rounds without a restart, among the responsive members. The omitted one keeps its fragment for a later cycle.
A crash undoes the drops of the last 10 s, which left two fragments in the test, and three would let repair revive the stripe. So the collector then asks the members to save them, by a drop without keys. Older nodes ignore that.

**Why it is safe.** A put marks all members at one moment and fails at any retired one, and a member drops only what it has kept retired. After two undetected rollbacks, one of any three members has the mark.
The fourth is a margin: a put under an older table can have marked a former holder instead of one member. `spec/stripe_absent_member.pml` checks both, and fails with one member fewer.
It has one epoch and one collector, and assumes that such a put misses only one member. The cycle must start after the group's last change for that reason.

**Rejected.** Keeping each member's progress until the absent one returns: retirements end at a restart, and all members must lack the mark at one moment, which never comes while outages overlap.
Omitting a node at once would leave a fragment of every stripe behind at each short restart. Restarting the collectors that gave up was rejected from the logs: it adds about 50 MB in the second cycle and nothing in the fourth.

**Result.** Five nodes held 100 MiB under overwrites, while four of them were killed in turn for 20 s each. After 200 s the running nodes stored 573 MiB before the fix, and 234 and 248 MiB with it.
With outages of 10 s, cycles took about 40 s, and 747 MiB were stored after 100 s. All reads and scrubs passed.
The scheduled run of seed 890598802 failed again with `ENOSPC` on c67f487. It passed once on b03ec22 and once on 4f6be2f, with peaks of 4.5 and 4.6 GB against 5.3. All three ran at load averages of about 100.

**Open.** Nothing more is collected while two nodes are down, and no 2+2 stripe while one of its members is. With two of five omitted, three losses would drop a live stripe, and the two fragments that are left of 2+2 are decodable.
Nor are the groups that the absent node leads, about a fifth on five nodes. Another member could take them over, but the model has only one collector for a stripe.
The fix also [copied duplicates until the cluster was full](collection-copies-duplicates.md), which is fixed.

**Tests.** `DeadStripeIsDroppedWhileNodesAreDownInTurn` and `StripeAbsentMemberTest`. `DeadStripeIsDroppedWhileTwoNodesAtATimeAreDown`, `DeadStripeOfFourMembersIsDroppedWhileOneIsDown` and `DeadStripeIsDroppedWhileTheLeaderOfItsGroupIsDown` are expected to fail.

**Cost.** While a node is down, a 3+2 stripe that a put has used in this cycle outlasts three undetected rollbacks instead of four. On five nodes its survivors go into 2+2.
If all members restart before the last fragment is dropped, they count theirs as unrecoverable, and the next cycle checks every locator.

**`plant_wrong_restore`** also failed in that run, as a consequence. Its load had ended about 100 s before expiry was stopped, so with a retention of 40 s its whole log had expired.
The checker restores only logged entries, and so had none for any of the four loads that keep no history. It is right that such a run fails.
