# A log that failed to open kept its node from ever becoming lost

Date: 2027-01-10. Commit: c9a4ca6. Status: fixed.

**Found by** the model that fixed [the restart loop](restart-loop-prevents-loss.md), by reading.

**How it showed.** A device that passes the probe but fails the writes of the log let each restart reset `lost_after`. A corrupt `probe` on a full device stopped the start.

**Cause.** The node answered pings, and then exited. The probe took the lack of space for its fallback file for a failure.

**Fix.** The node runs as with a left-out log device, so its log is lost after `lost_after`. It tries to open the log every 1 to 15 s, and restarts once that works. A full device passes the probe in both cases.

**Tests.** `test_log_that_cannot_be_opened_becomes_lost_and_returns`, and `test_node_starts_with_a_corrupt_probe_file_on_a_device_without_free_inodes`.

**Cost.** Each attempt reads the log, and writes to etcd once. [A store that fails to open](unopened-store-prevents-loss.md) had the same effect.
