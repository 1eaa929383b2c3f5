# Compaction could stall on a full cluster

Date: 2027-01-09. Commit: 58d97ac. Status: fixed.

**Found** in [fault runs](../measurements/space-under-faults.md#a-full-cluster-without-a-way-out), once in 42.

**Symptom.** The nodes had used their reserves, and each cycle dropped nothing.

**Cause.** Not established, since the log was lost. Three defects have that effect: [copies that grew](narrowing-takes-reserves.md), [one reserve for everything](../../disk/bugs/restores-take-expiry-reserve.md),
and [handoffs that waited for each other](full-nodes-keep-surplus-copies.md).

**Fix.** Those three are fixed. Compaction has a reserve that restores cannot take, and cannot take that of expiry.

**Tests.** `CompactionAndExpiryEachHaveAReserveOfTheirOwn`. `DeletionAndExpiryBringWritesBack` fills a simulated cluster and applies random operations and faults; before the fixes, two of four runs stayed full.

**Cost.** Compaction has 2% of a node beyond the reserve of folds, instead of 3%.

**Open.** The two seeds of `bench/scheduled_fault_run` that got `ENOSPC` were not run again. Another seed [filled a cluster on one machine](../../gc/bugs/collection-needs-every-member.md), for another reason.
