# The first upgraded node does not start although etcd has a quorum (open)

**Found** by a model reviewing the joining of etcd. Two of five members had been removed from etcd, and a third was down. The older nodes served, and the upgraded one logged `waiting_for_etcd`.

**Cause.** Until `identity/cluster` exists, `select_member` requires one etcd at a majority of the configured endpoints, which still include the removed members.

**Rejected fix.** Accepting any etcd that has `nodes/<id>`. An older release uses a foreign member too, and can write that record there. The upgraded node would then join the foreign etcd and mark it for the others,
and could drop acknowledged writes. Deleting the removed members from `etcd_endpoints` let the node start.

**Test.** `test_first_upgraded_node_starts_with_a_quorum_of_the_remaining_members`, expected to fail.
