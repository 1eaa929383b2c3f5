# Two messages about devices named the wrong cause or remedy

Date: 2027-01-10. Commit: 911aafb. Status: fixed.

**Found by** models that tested unusual hosts.

| symptom | cause | fix |
|---|---|---|
| A device with 16 KiB sectors was reported as failed. | Direct writes are aligned to 4 KiB, so each got `EINVAL`. | A node refuses to start, and names the sector size that `statx` reports. Linux reports it from 6.1 on. |
| When a device of every node failed at once, the status said to replace each. | The text assumed a broken device. Following it would have destroyed every copy on those devices. | It says to remount and restart first, which keeps the data, and to replace only a device that fails again. |

Supporting larger sectors would change the alignment of the log's and the packs' formats.

**Tests.** `test_device_with_large_sectors_is_refused_with_the_cause`, which needs a kernel whose ext4 has blocks above the page size, and the test of a failed device in `test_device_faults.py`.
