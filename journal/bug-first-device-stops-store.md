# The failure of a node's first device stopped its whole store

**Found by** the models that wrote the handling of failed devices, as a known limit. **Fixed in part.**

**Symptom.** A node left out any failed device but its first. With that one it stayed down, and the data of all its devices was rebuilt elsewhere.

**Cause.** The first directory holds the index, and counted as required. But a store rebuilds its index whenever its set of directories changes.

**Fix.** The first device is left out like any other, unless it holds the log or no other works.

**Still open.** By default the log is on the first device. Starting an empty log on another would turn a passing fault of several nodes' devices into the loss of their logs,
and running without the log role is refused while a stream names the node. Setting `log_directory` avoids it.
A node that runs its store without the log role, and restarts when the device works again, was built in 6e1ec9f and undone. A model that tested it failed three first devices for 12 s: the stores came back
without those devices and denied their objects, so guests got `EIO` for a minute, and the backoff of restarts stalled writes for 56 s and then 414 s, against 6 s before. That is worse than the loss of one node, which the cluster tolerates.
Another attempt needs a store that proves no absence while a device is left out, and a backoff that resets.
A stalled device receives no puts, but is left out only after `lost_after`, with its node: a process cannot end while its writes are stuck in the kernel.

**Test.** `test_failed_first_device_is_left_out`. Its case with the log on that device is expected to fail.

**Cost.** None.
