# A replaced host that booted again evicted its replacement

**Found by** a model reviewing the [fencing of replaced processes](bug-replaced-process-keeps-serving.md), which caused it.

**Symptom.** A host was off, was replaced under its id, and booted. Its healthy replacement exited and refused every restart. Three such hosts that booted together were three losses at once.

**Cause.** Every start registered an incarnation, so the last start won. Only a process that was running when it was replaced left `superseded`.

**Fix.** etcd and each directory hold the node's generation. A start whose directories have none takes the next one. A start whose highest generation is below etcd's
exits before it registers, and renames `generation` to `superseded`. Deleting that file leaves a directory without a generation, so the way back is unchanged.

- The generation is recorded only after registration, so a start that is refused for another reason supersedes nothing.
- etcd is written before the directories, so a crash between the two leaves directories that are accepted again.
- One current directory suffices, so a replaced, added or returning device changes nothing.

Rejected: a new number at every start, which would refuse a rolled-back directory. A random id, which would refuse the replacement after a rollback of etcd.
Refusing only while the replacement responds, which fails when both hosts boot together.

**Limits.** The last start still wins if either host's directories have no generation (an older release ran them, or their devices were full), if the replacement
began with a copy or a device of the former host, or if both start at the same moment.
A model that tested this fix showed one more case, twice: the former host boots without its device, and the replacement uses another path. The replacement's start has dropped the record of that mount point,
so the former host starts empty on its root file system. No fix was tried; keeping the records of former paths is the next attempt.
Expected to fail: `test_former_host_without_its_device_does_not_evict_its_replacement`.

**Tests.** `test_former_host_that_was_off_does_not_evict_its_replacement`, `test_node_starts_after_a_crash_before_it_stored_its_generation`.

**Cost.** A copy of a node's directories from before it last started empty needs `superseded` deleted. One file per directory, one etcd key per node, and two etcd requests per start. Not measured.
