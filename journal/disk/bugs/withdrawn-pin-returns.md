# A withdrawn pin returned

Date: 2027-01-09. Commit: bf38d7e. Status: fixed.

**Found by** a model testing field use.

**How it showed.** etcd members were paused in turn while clients briefly opened a past state. After a purge, the disk's blocks were never collected.

**Cause.** A delayed copy of the pin's creation compared the key with revision zero, which held again after the withdrawal. Nobody removes an unknown pin
of a live stream.

**Fix.** Every creation compares `pin_barrier`. A withdrawal writes that key if a request that creates its pin went unanswered or was cancelled.

**Rejected.** Writing the key at every withdrawal makes all creations conflict. Having each holder look for unknown pins lists all pins periodically on every thread.

**Test.** `DelayedCommitDoesNotRecreateAWithdrawnPin` in `tests/sim`.

**Cost.** After such a withdrawal, each thread's next creation takes one more round trip. One new etcd key.
