# Recovered entries did not count against the bound on unfolded data

Date: 2027-01-09. Commit: 02e0eaf. Status: fixed.

**Found by** a model reading the documented limits.

**Symptom.** A thread that took over disks held the recovered payloads that clients had read, beside a whole backlog of its own.

**Cause.** Admission counted only the stream's own entries, and a payload stayed in memory from its first read until its fold.

**Fix.** Admission counts recovered entries from the acquisition until their fold. A takeover cannot refuse acknowledged entries, so it can still exceed the bound. While it does, a read drops the payloads that it
has fetched, unless another read or the fold is using them. Only the headers, without which no read can be served, remain above the bound.

**Rejected.** Reads or takeovers that wait for the fold would hang while etcd is down or the cluster is full.

**Tests.** `RecoveredPayloadsTest`, whose `CountAgainstTheBoundOnUnfoldedBytes` failed before.

**Cost.** After a takeover or a move of much unfolded data, the thread's busy writers wait for its fold. Above the bound, each read fetches the whole payloads that it touches again. Not measured.
The wait later proved to last up to a minute, and [pacing](../decisions/pacing-writes.md) has replaced it.
