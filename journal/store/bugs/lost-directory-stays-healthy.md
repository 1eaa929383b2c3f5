# A deleted store directory left the health `ok`

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found** by a model testing the store's devices. After the `store` directory of a running node's second device was deleted, scrubs failed, but nothing was repaired, and two further losses lost data.

**Cause.** Only a failed write failed the device. An unreadable directory was taken for a passing outage, which the device monitor should report, but that uses one open file beside the directory.

**Fix.** If a directory fails `statvfs` or a check of readability, or is on another file system than at the start, the polls of the free space try to open its files. Three failures in a row fail the device, and the node restarts.
A device whose files open but cannot be read stays the monitor's case, since such an outage can be shared by all replicas.

**Tests.** `DirectoryWithoutFilesFailsTheDeviceOnceAScrubHasFoundIt`, `DeviceThatOnlyFailsReadsForAWhileDoesNotFail`, `test_deleted_store_directory_is_refilled`.

**Cost.** One `stat` per directory and second. A directory that still exists but has been emptied is noticed only by a read, a write or a scrub, like a deleted pack.
