# `node remove` accepted a node seconds after its left-out device had returned

Date: 2027-01-09. Commit: 43591f6. Status: fixed.

**Found** by two models testing [the protection of left-out devices](removal-of-drained-excluded-devices.md). They followed the refusal's advice, restored the device, restarted the node and repeated the command.
It was accepted before the device's last copies had been copied, also for a drained node that was killed just after its start, and lost hundreds of objects.

**Cause.** The first inventory of a start with all devices cleared `has_excluded_device`. The guard then counted that start as one loss, and a drained node's inventory stayed empty until it had adopted the device's partitions.

**Fix.** That inventory sets `has_returned_device` instead. The flag survives restarts, and the node clears it once it has adopted its partitions, copied each to its owners and has no stripe group to compare or hand off.
Until then the node is not drained, `node remove` refuses it, and it keeps the role `store`. Reads and refills ignore the flag.
With stripes, a drained node's handoff then never ended, as it had not before: its return changed no table, so the members did not restore the stripes that had become decodable. The controller now issues a new version for such a node.
A rule on the loss versions alone was rejected, since it misses a stopped node and an empty inventory.

**Test.** `ReturnedDeviceIsRecordedUntilItsCopiesAreRepaired`, `ReturnedDeviceIsRecordedUntilItsFragmentsAreRepaired`, `FragmentsThatReturnToADrainedNodeCompleteTheirStripes`, `test_node_is_not_removed_before_its_restored_device_has_been_copied`.

**Cost.** One optional field. The repair cannot end while another owner is down, so the removal then waits for that node or `lost_after`, or needs a stop and `--force`. This also holds after the device was replaced or dropped.
