#include "node/crash_report.h"

#include <execinfo.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/background_log.h"

namespace varve::node {
namespace {

// Allocates nothing and takes no lock of the logger.
void log_stack_and_exit(int signal_number) {
  flush_log_before_crash();
  std::array<char, 64> line;
  const auto result = fmt::format_to_n(line.data(), line.size(), "event=crash signal=SIG{}\n",
                                       ::sigabbrev_np(signal_number));
  if (::write(STDERR_FILENO, line.data(), result.size) > 0) {
    std::array<void*, 64> frames;
    ::backtrace_symbols_fd(frames.data(), ::backtrace(frames.data(), frames.size()), STDERR_FILENO);
  }
  ::raise(signal_number);
}

}  // namespace

void install_crash_handler() {
  void* frame = nullptr;
  ::backtrace(&frame, 1);  // The first call loads the unwinder, which allocates.
  struct sigaction action{};
  action.sa_handler = log_stack_and_exit;
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
    struct sigaction previous_action{};
    ::sigaction(signal_number, nullptr, &previous_action);
    // A sanitizer's report says more.
    if (previous_action.sa_handler == SIG_DFL) ::sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace varve::node
