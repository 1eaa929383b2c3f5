# Three short rollbacks of store nodes are reported only by a cycle

**Found by** the models that wrote the restart comparison, as a known limit. **Open.**

**Symptom.** If all three holders of an object lose their last 10 s, the object is gone. Reads of it are `EIO`, never wrong, but the health is `ok` from the end of the comparison until a cycle has swept.

**Cause.** Such a start equals a restart in every file and in etcd. The only evidence is the reference to the object.

**What was considered.** Publishing the write mark before each acknowledgement, or with each fold's commit, would let the nodes report a loss. That puts etcd on the path of a put or changes its protocol,
and gains nothing: three reported losses are repaired as far as possible too, and only a walk of the references shows that some object is gone. So the only fix is a health that is `degraded` from
any restart of three nodes until a whole cycle has run. That takes hours on a large cluster after every power loss, and never ends with `gc_interval = "0"`.

Exactly: the same history with an ordinary power loss leaves the same records in etcd, and nodes that report the same marks, lists and comparisons. A health that is computed before the references are walked is therefore equal in both,
and is either `ok` after the loss or `degraded` after every restart of three nodes. The second was not built. The test could not show it either, since it runs no controller and reads only the report of cycles.

**What changed.** Every restart already schedules a cycle. The health is now [`degraded` after that cycle](bug-health-ok-with-short-stripes.md), and not only after the next.

**Test.** `ThreeRollbacksTest.StatusShowsTheLossBeforeACycle`, which is expected to fail.
