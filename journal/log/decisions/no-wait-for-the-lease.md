# A takeover does not wait for the lease

Date: 2027-01-10. Commit: a46e5fb. Status: current.

A recovery used to sleep until the former writer's lease had expired, up to 200 ms, or 1.6 s on a slow log, because that writer could serve reads until then. Since de1f7e8 three members
confirm every read, and a recovery seals all but two. Only the owners of 0.2.0 and older still relied on the wait, and they [no longer run beside this release](../../meta/decisions/cluster-version-3.md).

The wait, the age in a seal's response, and three rules are deleted: `log.wait_for_lease`, `log.record_lease_before_use` and `log.restart_counts_as_renewal`. The lease remains as the hint that times takeovers.
A successor of de1f7e8 finds no age in the response, and waits a whole lease.

Their tests asserted that leases do not overlap, which no longer holds. The property that reads need is now asserted instead: `WriterConfirmsNothingAfterARecovery`, and in every seed of the log's random faults
a writer requests a confirmation every 20 ms, none of which may succeed if it began after a recovery. The shorter stall was not measured. If reads ever return to a lease, the wait must return too.
