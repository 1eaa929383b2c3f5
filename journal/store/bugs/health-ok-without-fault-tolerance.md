# The health was `ok` with three store nodes, at etcd's quota, and on a full cluster

Date: 2027-01-09. Commit: f7bf925. Status: fixed.

**Found by** two models, testing the store and the operator's tools.

**Symptom.** With three or four store nodes the health was `ok`, and `unavailable` after two losses. At etcd's quota it was `ok` while nothing folded and no disk opened. It was also `ok` while writes got `ENOSPC`.

**Cause.** Only log nodes and etcd members were counted. Every probe of etcd was a read, and a full node was only a warning.

**Fix.** `ok` needs five store nodes and three servers. The status sends etcd a put whose comparison always fails: it changes nothing, but etcd refuses it at its quota. That, and the condition on which
writes get `ENOSPC`, make the health `unavailable`.

**Rejected.** Reporting an overdue fold: it needs a threshold, and misses a cluster without writes.

**Tests.** `ExplainsEveryDepartureFromOk`, `test_health_is_unavailable_while_etcd_refuses_writes`.

**Cost.** One more etcd transaction per status. A cluster with fewer than five store nodes or three servers, or a full one, is never `ok`.
