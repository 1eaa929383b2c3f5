# A drain or a later loss ended the protection of left-out devices

Date: 2027-01-09. Commit: cabdfe3. Status: fixed.

**Found** by a model testing [that protection](removal-ignores-excluded-device.md). Two nodes ran without a read-only but intact device, and a third started empty. Both removals were accepted after a drain, after another loss, or with stripes and racks, and lost 365 to 1,878 objects. 6a6ba3d loses them too.

**Cause.** The guard looked for three losses in the partitions that the node still held. A drain empties those, a later loss resets their count, and with racks no partition has all three nodes.

**Fix.** `node remove` refuses every node with a left-out device. A first fix, cabdfe3, counted the other nodes' losses instead. A second model showed that a drain of the emptied node erased that evidence, and that the wider rule kept refills from ending.

A third model then removed such nodes after `lost_after`, and after they had dropped the role `store`, and lost 74 to 1,514 objects: the guard read only the partition table's members.
It now reads the lost nodes too, and a node with a left-out device does not start without that role.

**Test.** `test_excluded_device_removal.py`.

**Cost.** Such a node is removed only after its device is restored or dropped from `data_directories`, or with `--force` once it has stopped. It keeps the role `store` until then.
