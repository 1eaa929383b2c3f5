# A corrupt file `probe` kept a node from starting

Date: 2027-01-09. Commit: 1d8a806. Status: fixed.

**Found** by a model testing [the probe before a node registers](restart-loop-prevents-loss.md). With only that file's inode corrupt on the log's device, the node exited at 3 of 3 starts. 6a6ba3d stays up, but also reports the device as failed.

**Cause.** One fixed file decided whether a device had failed, and a corrupt inode cannot be deleted.

**Fix.** If `probe` cannot be opened, the start and the device monitor use `fallback_probe`, and the monitor logs `event=probe_file_unusable`. If that cannot be opened either, the first error stands, so a failed device that is also full does not pass. In 3 of 3 runs of the first case the node started, and the health was `ok`.

**Rejected.** A second attempt after a failed write: a device that fails only some writes would pass more often. A `probe` that opens can be deleted.

**Test.** `test_node_starts_with_a_corrupt_probe_file` fails without the fix. `test_node_that_restarts_on_a_failed_log_device_becomes_lost` still passes.

**Cost.** One more open per probe of a failed device; not measured. Older releases ignore the new file.
