# Writes got `ENOSPC` seconds before collection freed space

Date: 2027-01-10. Commit: 841b18b7. Status: fixed.

**Found** by a model with five nodes of 720 MiB, stripes, a retention of 15 s and 2,000 overwrites per second. The needed data was about 60% of the capacity, and no node failed.

**Cause.** A write failed as soon as three nodes were full. The schedule and the garbage ratio of stripes also counted the reserve of folds as free space, so a node that was about to be full still kept stripes with 23% of garbage.

**Fix.** Both now count only the space of clients. The scheduler keeps `store/full/collection` in etcd while automatic collection may free space, and writes then wait as they do for a node that is down, for at most a minute.
While they wait, cycles follow each other without a pause. The scheduler deletes the key once a cycle has freed less than 1% of the live bytes and has left nodes full, if no cycle had helped in the 2 s before it began. A retention below a minute is added to those 2 s.

**Wrong at first.** One such cycle was taken as conclusive. The load passed once, and failed in its second run after a wait of at most 4 s; 10 s later, collection had freed 16% of the stored bytes.
Later logs showed cycles that freed 14 MB between others that freed 100 and 210 MB, because stripes pass the garbage ratio together. With the timeout, two runs passed with longest stalls of 5.8 and 6.9 s.

**Rejected.** A key that is written when a cycle starts comes seconds after the first failed write. A wait without a key would delay `ENOSPC` by a minute where nothing can be freed.

**Tests.** `WritesWaitForCollection`, `WritesFailOnceCollectionHasFreedNothing` and `GcSchedulerTest`.

**Cost.** A cluster that is really full returns `ENOSPC` two cycles later. Where a cycle takes over a minute to free anything, writes still fail until it does.
That load keeps the nodes at their limit, so collection paces the writes, and the health is `unavailable` whenever they wait.
