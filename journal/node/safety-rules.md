# Safety rules: node

The linked entry says what happens without the rule. A row without a rule continues the one above it.

| rule | guard | test, by directory in `tests/` | entry |
|---|---|---|---|
| A former host does not evict its replacement. | `node.retired_devices_are_refused` | `node`: `ReplacedHostIsRefused` | [devices-as-members](decisions/devices-as-members.md) |
| | `node.moved_device_gets_new_id` | `node`: `CopyAtAnotherAddressRetiresAllDevicesOfTheOriginal` | [devices-as-members](decisions/devices-as-members.md) |
| A crash during a start retires no member. | `node.label_keeps_previous_id` | `node`: `StartsAfterACrashBetweenANewLabelAndItsRecord` | [devices-as-members](decisions/devices-as-members.md) |
| A change of the configuration does not abandon the log. | `node.log_stays_on_its_device` | `node`: `RefusesANewFirstDirectoryThatWouldLeaveTheLogBehind` | [devices-as-members](decisions/devices-as-members.md) |
