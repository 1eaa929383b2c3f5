# The first write of an idle stream waits without etcd and one log node (open)

**Found by** a model reading the documented limits, and shown by a model recording clients' requests.

**Symptom.** With etcd and one member down, that write waits until either returns. The health is `unavailable`, since etcd is.

**Why it must wait.** The idle mark in etcd lets a recovery end the log on any three replies. By [k + r ≥ 8](bug-takeover-waits-after-restarts.md), the next batch then needs five copies, unless etcd has cleared the mark. With four, two rollbacks
and two silent members hide an acknowledged write.

**Rejected.** Dropping the mark, which makes every idle disk wait for a dead node after a power loss, a likelier fault. Four copies and four replies moves both waits to two down members, and needs a new cluster version, since an older recoverer accepts three.

**Tests.** `FirstWriteOfAnIdleStreamNeedsNeitherEtcdNorAllMembers`, expected to fail. `WriteAfterTheMarkSurvivesTwoUndetectedRollbacks` loses a write without the wait.
