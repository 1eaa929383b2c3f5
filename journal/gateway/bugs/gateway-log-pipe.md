# A pipe as the log ends or stalls the gateway (open for the stall)

Date: 2027-01-09. Commit: 397fc69. Status: fixed.

**Found** by a model testing 74814b8. When the reader of the gateway's standard error exited, the next message ended the gateway. When the reader only stopped reading, all disks stalled once the pipe was full.

**Cause.** Unlike a node, the gateway did not ignore `SIGPIPE`. Its event loop writes each message itself.

**Fix.** The gateway ignores `SIGPIPE`.

**Still open.** The stall. A thread with a bounded queue would end it, but can lose the last messages before a crash, and was not tried. `O_NONBLOCK` would affect every process that shares the pipe.

**Tests.** `test_gateway_outlasts_the_reader_of_its_log`. Expected to fail: `test_gateway_serves_while_its_log_is_not_read`.

**Cost.** Messages to a closed pipe are dropped.

## The stall

Nodes and gateways now queue their lines for a thread, `varve-logger`. While 4 MiB wait, further lines are dropped, and `event=log_lines_dropped` later gives their number.
A failed check, a fatal signal, a restart and an exit each wait for up to a second until the queue is written. If the crash report then blocks, `SIGALRM` ends the process.

spdlog's asynchronous logger was the plan. It was not used, because its flush only queues a request, its queue can be inspected only under a mutex, which a signal handler must not take,
and its destructor joins a thread that may be blocked in the pipe.

**Tests.** `test_gateway_serves_while_its_log_is_not_read` passes now. `BackgroundLogDeathTest` covers the crash and the dropped lines.

**Cost.** `SIGKILL` or `SIGTERM` loses the lines that are still queued.
