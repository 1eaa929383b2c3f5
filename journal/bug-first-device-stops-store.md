# The failure of a node's first device stopped its whole store

**Found by** the models that wrote the handling of failed devices, as a known limit. **Fixed in part.**

**Symptom.** A node left out any failed device but its first. With that one it stayed down, and the data of all its devices was rebuilt elsewhere.

**Cause.** The first directory holds the index, and by default the log, and counted as required. But a store rebuilds its index whenever its set of directories changes.

**Fix.** The first device is left out like any other, unless no other works. If a failed device holds the log, the node runs without the log role.
Streams, the health and the removal guard already treat such a log as lost, and a recovery waits if more than two of a segment's members are. The log's files stay untouched,
and the node restarts itself after five successful probes of their device.

A first version, 6e1ec9f, was undone. A model that tested it failed three first devices for 12 s. The stores came back without those devices and denied their objects, so guests got `EIO` for a minute,
and the backoff of restarts stalled writes for 56 s and then 414 s, against 6 s before. Three things differ now:

- A store [proves no absence](bug-excluded-device-proves-absence.md) while a device is left out.
- The restart that takes the log back neither waits for the backoff nor increases it, and does not wait for the node's start to end.
- A running node waits for the log's device for half of `lost_after` before it leaves it out, so a shorter fault costs no rebuild of the index.

| rejected | why |
|---|---|
| Start an empty log on another device | A passing fault of several nodes' devices would lose their logs. |
| Keep the role registered without serving it | The node would never count as lost, and a recovery that needs it would wait for ever. |
| Reset the backoff after a long uptime | The log's return no longer depends on it, and it limits how fast a device uses up the [changes of a store's directories](bug-equal-pack-numbers.md). |

**Still open.** A stalled device receives no puts, but is left out only after `lost_after`, with its node: a process cannot end while its writes are stuck in the kernel.

**Tests.** `test_failed_first_device_is_left_out`, `test_failed_device_of_the_log_is_left_out`, `test_running_node_keeps_its_store_when_the_device_of_the_log_fails`,
`test_running_node_first_waits_for_the_device_of_the_log` and `test_node_takes_its_log_back_when_the_device_returns`. `test_stalled_device_is_left_out_without_its_node` is expected to fail.

**Cost.** A fault of the log's device that outlasts the wait, or that a start meets, takes one more restart. If the device is a data directory too, it also takes two rebuilds of the index (not measured) and two changes of the store's directories.
A log that is left out counts as lost at once. Nodes of 6a6ba3d ignore that a store lacks a device, so during an upgrade their reads can fail while three first devices are left out, as with any three others.
By reading, their recoveries also do not count a log that is left out as lost.
