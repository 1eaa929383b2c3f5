# A gateway asked only its first successor

Date: 2027-01-09. Commit: 6a45133. Status: fixed.

**Found by** a model that recorded clients' requests under faults.

**How it showed.** The owner was paused, and the gateway's first successor responded to pings but reached neither etcd nor its peers. A write had no reply for 60 s, although a new
connection read the disk at once.

**Cause.** Every check of the owner went to the first successor that responded to pings.

**Fix.** An attachment asks the next node once the checks of one have failed for a second. Changing at each failure would scatter an owner's disks after one transient error.

**Test.** `GatewayAsksAnotherSuccessorIfTheFirstOnlyRespondsToPings`. The real case now pauses for 5.2 s, which is the timeout of one attempt.

**Cost.** None without a failed check.
