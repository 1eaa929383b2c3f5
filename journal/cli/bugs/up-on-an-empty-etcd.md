# `cluster up` waits for an empty etcd (KI-78)

Date: 2027-01-10. Commit: 975d426. Status: fixed.

Between `cluster reset-etcd` and `cluster recover`, the nodes wait for an etcd that has their records, and `cluster up` failed only after 120 s, without the cause.
A file that `reset-etcd` leaves would outlast a recovery whose command was killed. So the command asks etcd: if a cluster with data is not up after 3 s and etcd has no key, it names `cluster recover`.
`test_stopped_cluster_is_recovered_twice` checks it.
