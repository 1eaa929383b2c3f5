# A VM that is paused while its gateway is down saves a state that cannot be loaded

Date: 2027-01-10. Commit: c9a4ca6. Status: limit.

**Found by** a model testing the vhost-user fixes.

**Symptom.** The save completed, and the loading QEMU exited with "VQ 0 size 0x80 < last_avail_idx 0x1 - used_idx 0x2".

**Cause.** Inferred from QEMU's messages: QEMU 7.2 starts the device when it reconnects, although the VM is paused, and saves the index from before that.

**Fix.** None. vhost-user does not tell a back end that the VM is paused, so the gateway cannot tell this start from any other. The manual says to resume the VM first.

**Tests.** None in the suite.

**Cost.** None.
