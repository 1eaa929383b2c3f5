# The failure of a node's first device stopped its whole store

**Found by** the models that wrote the handling of failed devices, as a known limit. **Fixed in part.**

**Symptom.** A node left out any failed device but its first. With that one it stayed down, and the data of all its devices was rebuilt elsewhere.

**Cause.** The first directory holds the index, and counted as required. But a store rebuilds its index whenever its set of directories changes.

**Fix.** The first device is left out like any other, unless no other works. If a failed device holds the log, as the first does by default, the node runs without the log role.
Streams, the health and the removal guard already treat such a node's log as lost, and a recovery waits if more than two of a segment's members are. The log's files stay untouched,
and a thread probes their device and restarts the node once it works, so a passing fault still needs no operator.

Rejected: starting an empty log on another device, which would turn a passing fault of several nodes' devices into the loss of their logs; and keeping the role registered
without serving it, since the node would never count as lost, and a recovery that needs it would wait for ever.

**Still open.** A stalled device receives no puts, but is left out only after `lost_after`, with its node: a process cannot end while its writes are stuck in the kernel.

**Tests.** `test_failed_first_device_is_left_out`, `test_failed_device_of_the_log_is_left_out`, `test_running_node_keeps_its_store_when_the_device_of_the_log_fails` and
`test_node_takes_its_log_back_when_the_device_returns`. `test_stalled_device_is_left_out_without_its_node` is expected to fail.

**Cost.** A fault of the log's device that lasts over 5 s now restarts a node with several devices twice instead of once. The second restart waits until the node has run for at least a minute,
so the log returns that much later. The log of a node that has left its device out counts as lost at once, not after `lost_after`.
