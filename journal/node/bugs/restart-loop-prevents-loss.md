# A node that restarted on a failed log device never became lost

Date: 2027-01-09. Commit: bd3421d. Status: fixed.

**Found by** a model that tested failed devices. **Fixed.**

**Symptom.** All nodes were killed during writes, and one node's log device then failed writes while its file system stayed writable.
That node was restarted each second, as the packaged unit does. With `lost_after = "10s"`, no disk acknowledged a write in 54 s to 134 s: their recoveries waited for its log.

**Cause.** A start did not probe a device that it could not leave out. So it answered pings and registered as up before the log's first write failed,
and each start reset the failure detector's timer.

**Fix.** Once it has locked its directories, a node probes every device that it will use, and exits before it listens or registers if one fails.
A full device passes the probe. The disks of that scenario resumed after 12 s and 13 s.
Running without the log [was tried and undone](first-device-stops-store.md).

**Not covered.** A device that passes the probe and fails the log's writes, such as one that fails only some writes, still lets a start register.
That case was not run. The status shows the node as down or lost, and only the node's output names the error.

**Test.** `test_node_that_restarts_on_a_failed_log_device_becomes_lost` fails without the fix.
`test_node_starts_on_a_log_device_without_space_for_the_probe` checks that a full device does not stop the start.

**Cost.** One synchronous write per device at each start; not measured.
