# A test waited for an etcd leader that it had removed

Date: 2027-01-09. Commit: edda3b9. Status: fixed.

**Found** by CI. `test_first_upgraded_node_starts_with_a_quorum_of_the_remaining_members` failed in its setup, when `etcdctl member remove` had no reply for 240 s.

**Cause.** The test removes two members. If the first was the leader, the second request was forwarded to it and dropped, and etcd 3.4 has no timeout of its own for a change of members.
With the leadership moved to that member, the request waited for its whole timeout in 3 of 3 runs. The replacement of a member in `test_revocation.py`, and in the operations page, could meet the same election.

**Fix.** Every test runs `etcdctl` through `etcd_client.py`, which gives each attempt 5 s and repeats it until the change shows. No assertion has changed. The page says to repeat such a command.

**Test.** Both tests passed 3 of 3 runs with each of the five members as the leader.

**Cost.** None.
