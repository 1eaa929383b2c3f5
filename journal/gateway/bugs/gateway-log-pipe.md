# A pipe as the log ends or stalls the gateway (open for the stall)

Date: 2027-01-09. Commit: 397fc69. Status: open.

**Found** by a model testing 74814b8. When the reader of the gateway's standard error exited, the next message ended the gateway. When the reader only stopped reading, all disks stalled once the pipe was full.

**Cause.** Unlike a node, the gateway did not ignore `SIGPIPE`. Its event loop writes each message itself.

**Fix.** The gateway ignores `SIGPIPE`.

**Still open.** The stall. A thread with a bounded queue would end it, but can lose the last messages before a crash, and was not tried. `O_NONBLOCK` would affect every process that shares the pipe.

**Tests.** `test_gateway_outlasts_the_reader_of_its_log`. Expected to fail: `test_gateway_serves_while_its_log_is_not_read`.

**Cost.** Messages to a closed pipe are dropped.
