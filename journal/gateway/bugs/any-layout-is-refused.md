# A legacy virtio driver got no disk

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** a model testing hypervisors.

**Symptom.** The gateway closed the connection every second.

**Cause.** QEMU passes on ANY_LAYOUT without asking the back end, which had not offered it.

**Fix.** It is offered. Two mismatches that a model found by reading were corrected too, and not run against those peers: the segment limits that SeaBIOS 1.16.0 truncates to zero, and the size of the reply to `SET_LOG_BASE` that Cloud Hypervisor awaits.

**Tests.** `test_legacy_driver_may_accept_any_layout`.

**Cost.** None.
