# A block device that was being written was imported torn

Date: 2027-01-09. Commit: 3917100. Status: fixed.

**Found by** a model testing the clients. A writer used a mounted file system or another node of the device, and the import published a state that the device never had.

**Cause.** The import compared size and modification time, which for a device belongs to one node.

**Fix.** Before and after reading a device, the import flushes it, drops its cached pages, and compares the kernel's counts of written and discarded sectors. `O_EXCL` would miss a VM, and refuse a read-only mount.

**Remaining.** The counts omit other hosts, writes to a device or file beneath this one, and devices whose statistics are off.

**Test.** `test_block_device_that_is_written_during_its_import_is_refused`.

**Cost.** Importing a device needs `/sys`, and evicts that device from the page cache.
