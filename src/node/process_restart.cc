#include "node/process_restart.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "base/background_log.h"
#include "node/host_files.h"

namespace varve::node {
namespace {

constexpr const char* restart_count_variable = "VARVE_RESTART_COUNT";
constexpr const char* log_handover_variable = "VARVE_LOG_HANDOVER";

uint32_t get_restart_count() {
  const char* const text = std::getenv(restart_count_variable);
  uint32_t count = 0;
  return text != nullptr && absl::SimpleAtoi(text, &count) ? count : 0;
}

}  // namespace

void restart_process(const log::LogHandover& handover, bool extends_backoff) {
  std::ifstream file("/proc/self/cmdline");
  std::string command_line(std::istreambuf_iterator<char>(file), {});
  std::vector<char*> arguments;
  for (size_t offset = 0; offset < command_line.size();
       offset += std::strlen(arguments.back()) + 1) {
    arguments.push_back(&command_line[offset]);
  }
  arguments.push_back(nullptr);
  // Other threads may read the environment, so it is copied instead of changed.
  const uint32_t restart_count = get_restart_count() + (extends_backoff ? 1 : 0);
  std::string count_entry = fmt::format("{}={}", restart_count_variable, restart_count);
  std::string handover_entry =
      fmt::format("{}={} {} {}", log_handover_variable, handover.start_count,
                  handover.synced_frame_number, handover.first_intact_start_count);
  std::vector<char*> environment{count_entry.data(), handover_entry.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (!text.starts_with(restart_count_variable) && !text.starts_with(log_handover_variable))
      environment.push_back(*entry);
  }
  environment.push_back(nullptr);
  flush_log();
  ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
  ::execve("/proc/self/exe", arguments.data(), environment.data());
  spdlog::error("event=restart_failed error=\"{}\"", make_errno_error("execute", "/proc/self/exe"));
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
