# The simulated loss of etcd kept a node off that its recovery needed

Date: 2027-01-10. Commit: 63d0095. Status: fixed.

**Found by** `varve_simulate 9703` at about commit 403db48. After the faults, the nodes waited for the keys of `recovery_count=6` until the timeout.

**Cause.** The fault injector, not the recovery. Each fault reserves a host, and `cut_all_power` leaves a reserved host off until its fault ends. `lose_etcd` ends only when a recovery succeeds.
Its host, node 3, lost power, and nodes 1 and 4 were wiped. So every recovery correctly refused with three missing nodes, and node 3 never started.

**Fix.** `lose_etcd` starts its host before each attempt, as `apply_until_acknowledged` does.

**Test.** The seed passes with this change on that commit. The change also alters an earlier recovery of the seed, so it was repeated with a start of node 3 only. That run is identical up to this start, and passes too.
