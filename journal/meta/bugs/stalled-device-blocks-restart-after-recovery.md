# A node with a stalled log device never restarted after a recovery

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing the operator's procedures.

**How it showed.** Two nodes whose log devices were frozen stayed on the former recovery count, and became lost with their working stores.

**Cause.** A node waited without a limit to save the new count on the device of its journal. It also waited for each copy on another device.

**Fix.** After 5 s, the count in any other directory suffices, since the next process takes the highest. Such a node has not responded to the seal, so the recovery has counted it as missing.
Each copy has 3 s. If a device is still stalled 20 s later, a successor process starts without it, as after any long stall.

**Tests.** `test_node_with_a_stalled_log_device_restarts_without_it`.

**Cost.** A recovery leaves out a stalled device sooner than after half of `lost_after`.
