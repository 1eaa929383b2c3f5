# The history of a detached disk outlasts its retention

Date: 2027-01-09. Commit: 58d97ac. Status: fixed.

**Found** by a model testing history.

**Symptom.** With a retention of 24 s, an overwritten state was still served after 75 s. It stays for up to `gc_interval` longer than the guarantees said.

**Cause.** Only a collection cycle, or the estimate for one, expired a disk that has no owner. Their schedule follows the cluster's default retention, not the disk's.

**Fix.** The controller scans the catalog every 10 s, pausing 5 ms per disk, and reads only the heads of disks without an owner. It expires those that are due, and drops deleted ones. A scan that finds none writes nothing.
With `gc_interval = "0"` it does not run. Rejected: an index of due times in etcd, which older nodes would not maintain, and refusing states by their age, where a mistake would refuse a promised restore.

**Tests.** `HistoryExpiresWithoutACollectionCycle`, which also checks that the state is kept until then.

**Cost.** At most 200 records and heads per second; not measured. A scan of 40,000 disks computes to over 200 s, by which expiry can be late.
