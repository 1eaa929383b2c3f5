# A plaintext cluster used another cluster's etcd, and dropped acknowledged writes

Date: 2027-01-09. Commit: fb591a4. Status: fixed.

**Found** by a model reviewing the check of cluster ids. A dead host with an etcd member was reinstalled in another cluster. The first cluster counted that member as up. During an outage
of its own members it lost every unfolded write, and rolling restarts gave "no disk or image is named".

**Cause.** The client accepted any member's response. A foreign etcd has no key under the cluster's prefix, and "absent" is an authoritative answer: a stream without a record has been deleted.

**Fix.** Every read and transaction of a node also compares `identity/nodes/<id>`, and a member that lacks the key counts as unresponsive, in the status too. A watch is only a hint, and ends when the probe of its member fails.
A transaction that already has etcd's 128 comparisons is followed by a read of the same member instead. If it expected every key to be absent, it can leave keys in a foreign etcd, but its result is never used.

A node creates its key once (`join_etcd`): in the etcd that has `identity/cluster`, or, as the first node, in the one that responds at a majority of the endpoints. A node that has run before also requires its `nodes/<id>`, which older releases wrote.

Rejected: pinning etcd's `cluster_id`, which a wiped etcd computes again from the same token and peers, and which is seen only after a commit has been applied. One key for the whole cluster, which a
new node would create in a wiped etcd for the nodes that have data. Wrapping each transaction in another, which sends reads through Raft.

**Tests.** `test_foreign_etcd.py`, `MemberWithoutTheRequiredKeyAnswersNoRequest` and `NodesJoinTheEtcdOfAMajorityOrOfAnotherNode`.

**Cost.** One comparison per request (not measured), and new keys that older nodes ignore; those nodes stay exposed until they are upgraded. The first node of a cluster to run this release needs a majority of the
configured endpoints, and waits one second for the others.
