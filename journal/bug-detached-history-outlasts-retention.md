# The history of a detached disk outlasts its retention

**Found** by a model testing history.

**Symptom.** With a retention of 24 s, an overwritten state was still served after 75 s. It stays for up to `gc_interval` longer than the guarantees said.

**Cause.** Only the start of a collection cycle expires a disk that has no owner.

**Open.** Two designs were considered and not built. A frequent pass would read the whole catalog and every detached head each time, so it needs an index of due times in etcd.
Refusing states by their age would have to apply the retention schedule, the holds and the uptime in every query, and a mistake would refuse a promised restore. The bug only keeps data longer.

**Tests.** `HistoryExpiresWithoutACollectionCycle`, expected to fail.
