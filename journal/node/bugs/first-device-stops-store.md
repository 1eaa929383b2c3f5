# The failure of a node's first device stopped its whole store

Date: 2027-01-09. Commit: 1a8208b. Status: fixed.

**Found by** the models that wrote the handling of failed devices, as a known limit. **Fixed in part.**

**Symptom.** A node left out any failed device but its first. With that one it stayed down, and the data of all its devices was rebuilt elsewhere.

**Cause.** The first directory holds the index, and counted as required. But a store rebuilds its index whenever its set of directories changes.

**Fix.** The first device is left out like any other, unless it holds the log or no other works.

**Still open.** By default the log is on the first device. Starting an empty log on another would turn a passing fault of several nodes' devices into the loss of their logs,
and running without the log role is refused while a stream names the node. Setting `log_directory` avoids it.
A node that runs its store without the log role, and restarts when the device works again, was built in 6e1ec9f and undone. A model that tested it failed three first devices for 12 s: the stores came back
without those devices and denied their objects, so guests got `EIO` for a minute, and the backoff of restarts stalled writes for 56 s and then 414 s, against 6 s before. That is worse than the loss of one node, which the cluster tolerates.
A second version, b07b1e0, removed both causes: its store [proved no absence](excluded-device-proves-absence.md), the restart that took the log back bypassed the backoff, and a running node first waited for half of `lost_after`.
Those outages then gave no error, and writes resumed after 6 s and 5 s. It was undone too, because another model that tested it lost an acknowledged write. A recovery counts a node without the log role as lost at once.
So after a fault of two log devices for 12 s at a start, it trusted a third member that had been rolled back by 0.1 s, and ended the log early. Without the change it waits, and keeps the write.
Another attempt can start from b07b1e0, but a log that is left out must then be unknown to a recovery, not lost, until its device has failed for `lost_after`.
The same attempt showed that [the guard against a third empty store](compaction-onto-empty-directories.md) took a remaining directory without objects for an empty replacement.
A stalled device receives no puts, but is left out only after `lost_after`, with its node: a process cannot end while its writes are stuck in the kernel.

**Test.** `test_failed_first_device_is_left_out`. Its case with the log on that device is expected to fail.
`test_short_failure_of_two_log_devices_beside_one_rollback_loses_no_write` shows the loss that b07b1e0 caused, and must pass with another attempt.

**Cost.** None.

**Since then,** a node [runs without the device of its log](../decisions/devices-as-members.md#a-log-whose-device-is-left-out).
