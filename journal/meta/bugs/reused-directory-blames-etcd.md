# A node with another node's directory waited for ever, and blamed etcd

Date: 2027-01-09. Commit: f5e0dbb. Status: fixed.

**Found** by a model reviewing the joining of etcd. A removed host with two data directories was added again with only the first emptied. The node did not exit, and logged that a healthy etcd member
"belongs to another cluster or has lost its data".

**Cause.** A node with an unclaimed directory joins etcd before it claims any directory. It took the former node's files for its own local state, and required a record that a new node cannot have.

**Fix.** The directories that have an `identity` file are checked before etcd is joined. The others are still claimed only after the check of their mount points.

**Test.** `test_directory_of_another_node_is_refused_before_etcd_is_joined`.

**Cost.** One more read of each `identity` file at the start.
