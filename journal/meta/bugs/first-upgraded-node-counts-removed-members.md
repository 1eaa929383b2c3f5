# The first upgraded node did not start although etcd had a quorum

Date: 2027-01-09. Commit: f5e0dbb. Status: fixed.

**Found** by a model reviewing the joining of etcd. Two of five members had been removed from etcd, and a third was down. The older nodes served, and the upgraded one logged `waiting_for_etcd`.

**Cause.** Until `identity/cluster` exists, a node required one etcd to respond at a majority of the configured endpoints, which still included the removed members.

**Fix.** An endpoint that is down counts too if that etcd lists it as a member. A foreign etcd on a reused host still has only a minority of the endpoints.
If half of the endpoints have been removed, they must be deleted from `etcd_endpoints`.

**Rejected.** Accepting any etcd that has `nodes/<id>`. An older release uses a foreign member too, and can write that record there.

**Test.** `test_first_upgraded_node_starts_with_a_quorum_of_the_remaining_members`.

**Cost.** One more request per poll, only before the cluster's first node has joined.
