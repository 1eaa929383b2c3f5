# Devices are members of their node

Date: 2027-01-10. Commit: 5f854430. Status: current.

**Problem.** A dense node has a dozen devices, but [the failure of the log's](../bugs/first-device-stops-store.md) stopped all of them, and so did one that was not mounted or hung at the start.
A node [ran out of pack ids](../../store/bugs/equal-pack-numbers.md) after about 250 changes of its devices. Three files per directory and two etcd keys each answered a part of "is this the device that we had?".

## A log whose device is left out

Two earlier attempts ran the node without the log role. The second lost a write, because a recovery counts such a node as lost at once.

| option | verdict |
|---|---|
| Start an empty log on another device | A fault of a few seconds on three nodes becomes three losses. |
| Drop the role, and add a flag that makes recoveries wait | The previous release ignores the flag, and loses the same write during an upgrade. |
| **Keep the role, and refuse every request** | Built. To its peers the node is one whose log has failed while running, which writers, the status and removals already handle. |

The controller sets `is_log_lost` once a node has reported a failed, missing or stalled log device for `lost_after`, and only then does a recovery stop waiting. Restarts of the node do not reset that time.
A stalled device that has only the log therefore no longer makes the whole node lost. The node probes the left-out device, and restarts without backoff when it has worked for 5 s.
The first version probed only once the node was ready. With three of five devices out, no start could journal its registration, so none ever took its device back (`WritesResumeSoonAfterThreeLogDevicesReturn`).

The metadata journal shares the log's device. Moving it to the next directory looked free, since a recovery reads all directories. But that directory would keep `has_joined` after the log's device had returned,
so at a second failure it would count as intact without the changes in between. The node now holds no journal meanwhile, and counts as missing.

## Pack ids

| option | verdict |
|---|---|
| An id of a device and a counter | The write mark, the pack list, the index's boundary and the put marks all need one increasing sequence. That sequence is per shard, so shards do not need this either. |
| Renumbering the packs that collide | Each extent header has the pack's id. |
| **A limit in etcd** | Built. Each publication of the durable offset reserves 4,096 ids, and a changed store continues at the limit. |

This deletes the directory numbers, their ranges and the two-step write of identities. It also replaces a guess, that a process creates under 65,536 ids between two publications, with a rule that the writer enforces.
2³² ids last for a million changes, and a restart without a change uses none. The cost: a store that cannot reach etcd for 1,024 to 2,048 packs makes its puts wait. The limit is in the shard's `WriteMarkRecord`.

## Labels

Each directory has a random id in the file `device`, and `mounts/<id>` lists the members with their paths, mount points and roles. That replaces `generation`, `mount_point`, `log_location` and `generations/<id>`.
A copy of a directory has the same id, so a member gets a new one at another address or mount point. The label keeps the previous id, and is written before etcd, so a crash between the two is harmless.

A random id [was once rejected](../bugs/former-host-evicts-replacement.md), since a rollback of etcd would refuse a replacement. Nodes now [refuse a rolled-back etcd](../../meta/decisions/rollback-check.md).
What is stricter than before: a replaced device, or a copy from before a change of the mount point, needs `superseded` deleted if it returns without any member.

The probes of a start run in child processes, because a thread that waits for a stalled device would keep the node from restarting.

**A corrected test.** `AdmitsEachClassUpToItsReserve` failed once a start made one read fewer. Its scenario failed for 41 of 100 seeds before this change, and for 38 after it: a client's sixth of the metadata reserve was about one batch.
With a reserve of 12% instead of 3% it passes for all 100.

A device that stalls in a running node is [left out by a successor process](stalled-device.md).

## What is left

- **Each change rebuilds the whole index** from the packs' footers, and forgets the deletions since the last compaction, because runs are spread over all devices. On a dense node that may exceed `lost_after`; it was not measured.
  [Most changes now keep it](../../store/decisions/index-through-device-changes.md).
- The store still infers a replaced directory from the count in its identities, and `confirm_empty` and `superseded` remain.
- A node does not take a device of its store back by itself.
