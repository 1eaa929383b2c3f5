#pragma once

// The log of a node or gateway. A thread of its own writes it to standard error, so no event loop
// waits for a full pipe or a stalled device. While 4 MiB wait, further lines are dropped and
// counted.
namespace varve {

// Replaces spdlog's default logger. Precondition: no other thread logs yet.
void start_background_log();

// Waits for at most a second until the lines so far are written. Call it before an exit that runs
// no exit handlers. It is async-signal-safe, and does nothing without start_background_log.
void flush_log();

// Like flush_log, for a process that will write its last words directly to standard error. SIGALRM
// ends the process if that blocks.
void flush_log_before_crash();

}  // namespace varve
