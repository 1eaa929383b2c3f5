#include "node/process_restart.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/background_log.h"
#include "node/host_files.h"

namespace varve::node {
namespace {

constexpr const char* restart_count_variable = "VARVE_RESTART_COUNT";

uint32_t get_restart_count() {
  const char* const text = std::getenv(restart_count_variable);
  uint32_t count = 0;
  return text != nullptr && absl::SimpleAtoi(text, &count) ? count : 0;
}

}  // namespace

void restart_process() {
  std::ifstream file("/proc/self/cmdline");
  std::string command_line(std::istreambuf_iterator<char>(file), {});
  std::vector<char*> arguments;
  for (size_t offset = 0; offset < command_line.size();
       offset += std::strlen(arguments.back()) + 1) {
    arguments.push_back(&command_line[offset]);
  }
  arguments.push_back(nullptr);
  // Other threads may read the environment, so it is copied instead of changed.
  std::string count_entry = fmt::format("{}={}", restart_count_variable, get_restart_count() + 1);
  std::vector<char*> environment{count_entry.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with(restart_count_variable))
      environment.push_back(*entry);
  }
  environment.push_back(nullptr);
  flush_log();
  ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
  ::execve("/proc/self/exe", arguments.data(), environment.data());
  spdlog::error("event=restart_failed error=\"{}\"", make_errno_error("execute", "/proc/self/exe"));
}

Duration get_min_restart_uptime() { return ((1 << std::min(get_restart_count(), 10U)) - 1) * 1min; }

}  // namespace varve::node
