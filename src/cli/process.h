#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"
#include "node/host_files.h"

// Starts other programs, without a shell. A program name without a slash is looked up in PATH.
namespace varve::cli {

using ProgramArguments = std::vector<std::string>;

// Returns the program's standard output, or kUnknown with its standard error if it fails.
Result<std::string> run_program(const ProgramArguments& arguments,
                                const std::set<int>& success_exit_codes = {0});

struct SuccessCriteria {
  std::set<int> exit_codes{0};
  bool allows_warnings = true;  // Otherwise any output on standard error is a failure.
};

// Passes the program's standard output to consume, piece by piece. Its standard input is
// input_path.
Status stream_program_output(const ProgramArguments& arguments, const node::Path& input_path,
                             const std::function<Status(ByteSpan)>& consume,
                             const SuccessCriteria& criteria);

// A child process that is killed when this object is destroyed or this process terminates.
class ChildProcess {
 public:
  static Result<ChildProcess> start(const ProgramArguments& arguments);

  ChildProcess(ChildProcess&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}
  ~ChildProcess();

  bool has_exited() const;

 private:
  explicit ChildProcess(int pid) : pid_(pid) {}

  int pid_;
};

struct DaemonOptions {
  ProgramArguments arguments;
  node::Path working_directory;
  node::Path log_path;     // Receives standard output and standard error.
  node::Path lock_path;    // The daemon holds this lock while it runs; see find_lock_holder.
  Duration timer_slack{};  // How late its timers may fire; zero keeps the default.
};

// Starts a process in a session of its own, and returns its pid.
Result<int> start_daemon(const DaemonOptions& options);
// pid is a child of this process. It is not reaped, so the pid is not reused.
bool has_child_exited(int pid);
node::Path get_executable_path();

}  // namespace varve::cli
