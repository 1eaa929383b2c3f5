# The balancer stalled a disk for a whole etcd outage

Date: 2027-01-09. Commit: 82c9081. Status: limit.

**Found by** models testing the log and recording histories.

**Symptom.** A disk that became busy in the first seconds of an outage served nothing until etcd returned.

**Cause.** The controller stays in office for some seconds without etcd, and an owner closed a disk before the first etcd request of its move.

**Fix.** The owner completes a request through etcd's log before it blocks writes, and again before it closes the disk.

**Still open.** An outage that begins between that request and the commit has the same effect. The commit may have been applied, and another node may then have acknowledged writes, so the owner cannot serve again.
The owner sees the same silence whether its commit was lost, or was applied and only the owner is cut off. Asking the destination does not settle it, since any node may acquire a released disk. An outage between the release and the
destination's own commit stalls the disk as well. So both commits must precede the stop: the destination records itself with the former stream's entries left open, the owner serves until the destination asks it directly to stop,
and a later takeover fences both streams. Older nodes would misread such a record, so it needs a new cluster version, and folds and collection would have to allow for two owners. It was not built.

**Tests.** `NoMoveBeginsWithoutEtcd`; `DiskSurvivesAnOutageThatBeginsAtTheCommitOfItsMove` is expected to fail.

**Cost.** One or two etcd round trips per move, during the second of which writes wait. Not measured.

**Now a limit.** `docs/guarantees.md` states this behaviour, and `DiskWaitsForAnOutageThatBeginsAtTheCommitOfItsMove` asserts it in place of the expected failure: a test that expects the impossible invites a harmful fix.
