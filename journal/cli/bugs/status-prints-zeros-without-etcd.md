# Without etcd, the status printed `0 B in 0 disks`

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model that followed the documents as a newcomer.

**Cause.** Totals that could not be read kept their default value.

**Fix.** The status marks them. The command prints `unknown`, its JSON has `null` for the disks' totals, the metrics are NaN, and `GET /v1/cluster` gets 503.

**Test.** `ClusterStatusTest.ReportsNoTotalsWithoutEtcd`.

**Cost.** Two new fields of `ClusterStatus`. The JSON's sizes of the store are still 0 then, beside the health `unavailable`.
