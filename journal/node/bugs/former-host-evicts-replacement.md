# A replaced host that booted again evicted its replacement

Date: 2027-01-09. Commit: 56fbeb0. Status: limit.

**Found by** a model reviewing the [fencing of replaced processes](replaced-process-keeps-serving.md), which caused it.

**Symptom.** A host was off, was replaced under its id, and booted. Its healthy replacement exited and refused every restart. Three such hosts that booted together were three losses at once.

**Cause.** Every start registered an incarnation, so the last start won. Only a process that was running when it was replaced left `superseded`.

**Fix.** etcd and each directory hold the node's generation. A start whose directories have none takes the next one. A start whose highest generation is below etcd's
exits before it registers, and renames `generation` to `superseded`. Deleting that file leaves a directory without a generation, so the way back is unchanged.

- The generation is recorded only after registration, so a start that is refused for another reason supersedes nothing.
- etcd is written before the directories, so a crash between the two leaves directories that are accepted again.
- One current directory suffices, so a replaced, added or returning device changes nothing.

Rejected: a new number at every start, which would refuse a rolled-back directory. A random id, which would refuse the replacement after a rollback of etcd.
Refusing only while the replacement responds, which fails when both hosts boot together.

**Two later cases.** A model that tested this fix showed that the former host still won if it booted without its device while the replacement used another path: the replacement's start
had dropped the record of that mount point. The records of former paths are now kept. It also won if the replacement began with a copy of its directories.
etcd now has the address beside the generation, and a start at another address takes the next one. There the directories are written first, since a higher generation is accepted.

**Limits.** The last start still wins if either host's directories have no generation, if a copy also got the same address, or if both start at the same moment.
An older release neither reads nor writes a generation, so nothing stops its binary, and its directories look like those of a node that is being upgraded, or whose `superseded` was deleted.
`test_former_host_of_an_older_release_does_not_evict_its_replacement` is expected to fail.

**Tests.** `test_former_host_that_was_off_does_not_evict_its_replacement`, `test_node_starts_after_a_crash_before_it_stored_its_generation`,
`test_former_host_without_its_device_does_not_evict_its_replacement`, `test_former_host_does_not_evict_a_replacement_with_a_copy_of_it`.

**Cost.** A copy of a node's directories from before it last started empty or changed its address needs `superseded` deleted. A path that was once on its own file system must be on one again. One file per directory, one etcd key per node, and two etcd requests per start. Not measured.

**Since [cluster version 3](../../meta/decisions/cluster-version-3.md)** an older binary is refused before it registers, so such a host evicts nothing by booting. What remains needs an operator to install the new release on it
without emptying its directories, which the docs state as a limit. Refusing every directory with data and no generation was rejected: it would also refuse a node whose device was full when it first wrote one.
The expected failure is deleted; it ran the current binary, which is that remaining case.
