# A command waited for ever on a node that had lost etcd

Date: 2027-01-09. Commit: e69aacf. Status: fixed.

**Found** by a model reading the claims of changes, and shown in the simulator.

**Cause.** If a node lost etcd, but not its peers, between a change's claim and its commit, it resent the commit without end. It still responded to the command and reported the change as running, so nothing ended it.

**Fix.** A node abandons a running change once etcd has not responded for 30 s. The command moves to another node, which finishes the record, so the outcome is final.

**Test.** `CommandEndsIfItsNodeLosesOnlyEtcdAfterTheClaim` in `tests/sim`.

**Cost.** A change no longer outlasts an outage of etcd of over 30 s. A running change reads etcd every 5 s.
