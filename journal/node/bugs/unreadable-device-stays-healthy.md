# A device that failed only reads stayed healthy

Date: 2027-01-09. Commit: 8ab7efa. Status: fixed.

**Found** by a model testing the core. One node's device failed every read and accepted writes. The health stayed `ok` and nothing was rebuilt, so two more losses made data unreadable.

**Cause.** The probe of a device only wrote, and the store rightly takes an unreadable device for no loss of single copies.

**Fix.** The probe reads its block back, with direct I/O and three attempts. The status names a device that fails this, and the probe stays pending, so its node counts as lost after `lost_after`.
Failing the store at once was rejected, since a short outage that all nodes share would then stop them all. A start drops the cached `identity` before reading it, so it leaves out such a second device.

**Test.** `DeviceThatFailsOnlyReadsIsNotWorking`, `UnreadableDeviceIsNamedAndItsNodeIsLostLater`.

**Cost.** One read of 4 KiB per device and second.
