# A steady load deletes and recreates log files

Date: 2027-01-10. Commit: ddbd3041. Status: fixed.

**How it showed.** A model read `varve_log_file_bytes` of 13 machines under a steady load. It fell by 130 to 400 MiB about once a minute, and then grew back. Each new file is filled with zeros,
so that was roughly 5 MB/s per node, a tenth of the log's writes. On a file system with `discard`, the deletions also reach the device.

**Cause.** A log starts with small files, and takes the largest free one first, so the small ones stay unused. The deleter counted those, and then deleted as many of the *largest* free files.

**Fix.** It deletes the smallest. An idle node may now keep a spare file of 64 MiB instead of one of 4.

**Also changed.** A log grows when folds lag, which is often when its device is saturated, and filling new files then added up to half to its writes. Its frames are large by then.
So a new file is not filled if the frames of the last one averaged 256 KiB. Their first pass then commits the file system's journal. That threshold is an estimate, and was not measured on a device.

**Tests.** `SteadyLoadCreatesNoFiles`, `GrowingLogOfLargeFramesWritesItsSpaceOnce`.
