#pragma once

#include "cli/process.h"
#include "cli/session.h"

namespace varve::cli {

// One node or etcd member of a local cluster. Its process is identified by the lock that it holds,
// so a pid that another program has reused is never mistaken for it.
class LocalProcess {
 public:
  LocalProcess(const node::ClusterConfig& config, std::string name);

  const std::string& get_name() const { return name_; }
  std::optional<int> find_pid() const { return node::find_lock_holder(lock_path_); }
  bool was_started() const { return started_pid_.has_value(); }

  // Waits briefly for addresses to be free, because a killed process releases them late.
  Task<Status> start(ProgramArguments arguments, node::Path working_directory,
                     std::vector<std::string> addresses, Duration timer_slack = {});
  // Fails, with the end of its log, if the process that start created has exited.
  Status check_running() const;
  // Sends SIGKILL; both programs are safe against a crash at any point.
  void kill_process() const;

 private:
  std::string name_;
  node::Path lock_path_;
  node::Path log_path_;
  std::optional<int> started_pid_;
};

// Fails if another program listens on one of addresses for longer than a few seconds.
Task<Status> wait_for_free_addresses(std::vector<std::string> addresses);

}  // namespace varve::cli
