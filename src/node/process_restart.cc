#include "node/process_restart.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <functional>
#include <sstream>

#include "base/background_log.h"
#include "node/stalled_process.h"

namespace varve::node {
namespace {

constexpr const char* restart_count_variable = "VARVE_RESTART_COUNT";
constexpr const char* log_handover_variable = "VARVE_LOG_HANDOVER";
constexpr const char* stalled_process_variable = "VARVE_STALLED_PROCESS";

uint32_t get_restart_count() {
  const char* const text = std::getenv(restart_count_variable);
  uint32_t count = 0;
  return text != nullptr && absl::SimpleAtoi(text, &count) ? count : 0;
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

// Passes this process's arguments, and its environment with the given entries, to execute.
void execute_program(std::vector<std::string> entries,
                     const std::function<Status(char* const*, char* const*)>& execute) {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  // Other threads may read the environment, so it is copied instead of changed.
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (!text.starts_with(restart_count_variable) && !text.starts_with(log_handover_variable) &&
        !text.starts_with(stalled_process_variable)) {
      entries.emplace_back(text);
    }
  }
  flush_log();
  const Status status =
      execute(make_pointer_array(arguments).data(), make_pointer_array(entries).data());
  spdlog::error("event=restart_failed error=\"{}\"", status);
}

}  // namespace

void restart_process(const log::LogHandover& handover, bool extends_backoff) {
  const uint32_t restart_count = get_restart_count() + (extends_backoff ? 1 : 0);
  execute_program({fmt::format("{}={}", restart_count_variable, restart_count),
                   fmt::format("{}={} {} {}", log_handover_variable, handover.start_count,
                               handover.synced_frame_number, handover.first_intact_start_count)},
                  [](char* const* arguments, char* const* environment) {
                    ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
                    ::execve("/proc/self/exe", arguments, environment);
                    return make_errno_error("execute", "/proc/self/exe");
                  });
}

void restart_stalled_process(const std::vector<Path>& stalled_directories) {
  std::ostringstream entry;
  entry << stalled_process_variable << '=' << ::getpid();
  for (const Path& directory : stalled_directories) entry << ' ' << directory;
  execute_program({fmt::format("{}={}", restart_count_variable, get_restart_count()), entry.str()},
                  std::bind_front(replace_stalled_process, stalled_directories));
}

std::optional<StalledProcess> get_stalled_process() {
  const char* const text = std::getenv(stalled_process_variable);
  if (text == nullptr) return std::nullopt;
  std::istringstream stream(text);
  StalledProcess process;
  stream >> process.pid;
  for (Path directory; stream >> directory;) process.stalled_directories.push_back(directory);
  return process;
}

log::LogHandover get_log_handover() {
  const char* const text = std::getenv(log_handover_variable);
  std::istringstream stream(text == nullptr ? "" : text);
  log::LogHandover handover;
  stream >> handover.start_count >> handover.synced_frame_number >>
      handover.first_intact_start_count;
  return stream ? handover : log::LogHandover();
}

Duration get_min_restart_uptime() { return ((1 << std::min(get_restart_count(), 10U)) - 1) * 1min; }

}  // namespace varve::node
