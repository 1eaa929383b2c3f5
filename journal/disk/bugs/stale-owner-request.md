# A stale request to a disk's owner was applied later

Date: 2027-01-09. Commit: bf38d7e. Status: fixed.

**Found by** models testing the runtime, the history commands and field use.

**How it showed.** A paused former owner, or a connection that delivered late, applied a request after its command had returned. A failed in-place
restore rewound newer writes, an undeleted disk was deleted again, and a raised retention fell back. The audit log showed nothing.

**Cause.** An `OwnerRequest` had no end. Its receiver acquires an unowned disk, so even a fenced owner could apply it.

**Fix.** The unfinished audit record is the change's claim (`meta::ChangeClaim`). Every transaction of every change compares its revision, and an
`OwnerRequest` carries it. The record is finished before the reply, and a failure to finish it is no longer ignored. An owner also reads the claim
before it blocks writes, so that a stale request disturbs no client. If the claim ends after the owner has closed a disk for a deletion, the owner
releases the disk without deleting it.

A move disconnects its clients before it commits, so it only reads the claim just before. A late move changes no data, and neither do the releases
that the controller and the locator request without a claim.

**Rejected.** An expected epoch or record revision: a paused coordinator reads it after it resumes. An expected sequence misses `set` and `delete`.
A deadline does not survive a pause between its check and the commit.

**Comparisons with revision zero,** which hold again after a removal:

| key | why a delayed copy is harmless |
|---|---|
| grant | [the claim](../../security/bugs/revoked-grant-returns.md) |
| pin | [`pin_barrier`](withdrawn-pin-returns.md) |
| disk and name at creation | `last_disk_removal`, and the claim |
| name at `undelete` | the disk's revision, and the claim |
| stream, full flag of a store | another key of the same transaction |
| audit record | it is trimmed after an hour, no node holds the new revision, and the controller finishes it |
| cluster version | it only blocks older binaries until the next check |
| node, mount, uptime, controller | never removed |

**Tests.** `DelayedChangeTest`, for each kind of change, and `StaleChangeTest` in `tests/sim`.

**Cost.** One more etcd request for each change of an owned disk; not measured. `OwnerRequest` has two optional fields. Older nodes ignore them, so the
rule holds once the last node is upgraded.
