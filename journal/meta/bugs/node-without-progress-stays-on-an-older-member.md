# A node without progress stays on an older member of etcd

Date: 2027-01-10. Commit: 5c2630e. Status: fixed.

**Found by** a model that read the rollback check, and then ran two of five members from an older snapshot.

**How it shows.** The three other members had a quorum. One of eight starts of a node without `etcd_progress`, as after a wipe, logged `etcd_refused` and never became ready. A new node could wait in the same way.

**Cause.** The floor makes a client pass over an older member, but this node's floor is zero. The client keeps the first member that responds, the peers' reports refuse that one, and nothing selects another.
A new node created its identity key in the first etcd that had the cluster's key. If that was the snapshot, all other members then counted as foreign.

**Fix.** After such a refusal, the node reads through a temporary floor at its peers' revisions, and raises its own floor to what a member responds. A new node joins only an etcd that has a majority of the endpoints, or that is the only joined one while all respond.

**Rejected.** Raising the floor to a peer's report. A floor never falls, so a node would keep a number that an operator has since deleted for a salvage.

**Tests.** `test_node_without_progress_leaves_an_older_member_for_the_others`, `test_new_node_does_not_join_an_older_member`.

**Cost.** One listing of members per endpoint at a node's first start, and one read per second of a refusal at a start.
