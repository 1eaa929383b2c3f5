#include "cli/cluster/local_process.h"

#include <fcntl.h>

#include <csignal>

namespace varve::cli {
namespace {

constexpr Duration address_release_timeout = 3s;
constexpr uint64_t log_tail_size = 800;

std::string read_log_tail(const node::Path& path) {
  const Result<node::HostFile> file = node::HostFile::open(path, O_RDONLY);
  if (!file.ok()) return "";
  const uint64_t size = std::filesystem::file_size(path);
  std::string tail(std::min(size, log_tail_size), '\0');
  file->read_at(size - tail.size(), std::as_writable_bytes(std::span(tail))).IgnoreError();
  return size > log_tail_size ? tail.substr(tail.find('\n') + 1) : tail;
}

}  // namespace

LocalProcess::LocalProcess(const node::ClusterConfig& config, std::string name)
    : name_(std::move(name)),
      lock_path_(node::get_process_lock_path(config, name_)),
      log_path_(config.directory / "logs" / (name_ + ".log")) {}

Task<Status> LocalProcess::start(ProgramArguments arguments, node::Path working_directory,
                                 std::vector<std::string> addresses, Duration timer_slack) {
  VARVE_CO_RETURN_IF_ERROR(co_await wait_for_free_addresses(std::move(addresses)));
  VARVE_CO_ASSIGN_OR_RETURN(started_pid_, start_daemon({.arguments = std::move(arguments),
                                                        .working_directory = working_directory,
                                                        .log_path = log_path_,
                                                        .lock_path = lock_path_,
                                                        .timer_slack = timer_slack}));
  co_return Status();
}

Status LocalProcess::check_running() const {
  if (!started_pid_ || !has_child_exited(*started_pid_)) return {};
  return make_error(StatusCode::kInternal, "{} exited; the end of '{}' is:\n{}", name_,
                    log_path_.string(), read_log_tail(log_path_));
}

void LocalProcess::kill_process() const {
  if (const std::optional<int> pid = find_pid()) kill(*pid, SIGKILL);
}

Task<Status> wait_for_free_addresses(std::vector<std::string> addresses) {
  Runtime& runtime = Runtime::get_current();
  const MonotonicTime deadline = runtime.get_monotonic_time() + address_release_timeout;
  for (const std::string& address : addresses) {
    while (true) {
      const Status status = runtime.listen(address).status();
      if (status.ok()) break;
      if (runtime.get_monotonic_time() > deadline) {
        co_return make_error(StatusCode::kFailedPrecondition,
                             "{}; stop the program that uses the port, or give a new cluster "
                             "another --base-port",
                             status);
      }
      co_await sleep_for(20ms);
    }
  }
  co_return Status();
}

}  // namespace varve::cli
