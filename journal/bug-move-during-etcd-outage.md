# The balancer stalled a disk for a whole etcd outage

**Found by** models testing the log and recording histories.

**Symptom.** A disk that became busy in the first seconds of an outage served nothing until etcd returned.

**Cause.** The controller stays in office for some seconds without etcd, and an owner closed a disk before the first etcd request of its move.

**Fix.** The owner completes a request through etcd's log before it blocks writes, and again before it closes the disk.

**Still open.** An outage that begins between that request and the commit has the same effect. The commit may have been applied, and another node may then have acknowledged writes, so the owner cannot serve again.
Closing this needs a handover in two phases, in which the next owner first has to revoke the former's lease: a new protocol for all nodes, which was not attempted.

**Tests.** `NoMoveBeginsWithoutEtcd`; `DiskSurvivesAnOutageThatBeginsAtTheCommitOfItsMove` is expected to fail.

**Cost.** One or two etcd round trips per move, during the second of which writes wait. Not measured.
