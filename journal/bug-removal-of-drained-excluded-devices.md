# A drain or a later loss ended the protection of left-out devices

**Found** by a model testing [that protection](bug-removal-ignores-excluded-device.md). Two nodes ran without a read-only but intact device, and a third started empty. Both removals were accepted after a drain, after another loss, or with stripes and racks, and lost 365 to 1,878 objects. 6a6ba3d loses them too.

**Cause.** The guard looked for three losses in the partitions that the node still held. A drain empties those, a later loss resets their count, and with racks no partition has all three nodes.

**Fix.** A node with a left-out device is protected if two other nodes have one, are unusable or have ever reported a loss, or if any partition has lost three copies. By reading, it is still unprotected if those others have since left the cluster and a later loss has reset the count.

**Test.** `test_excluded_device_removal.py`.

**Cost.** In a cluster whose other nodes have lost data before, as all have after an upgrade from 0.1.0, the removal of such a node is refused until the operator gives up its device.
