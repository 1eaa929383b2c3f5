#include "cli/interruption.h"

#include <atomic>
#include <csignal>

namespace varve::cli {
namespace {

// A signal handler takes no context.
std::atomic<bool> has_signal = false;

}  // namespace

void install_interruption_handlers() {
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    struct sigaction action{};
    ::sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_IGN) continue;  // By the parent, such as nohup.
    action.sa_handler = [](int) { has_signal = true; };
    action.sa_flags = static_cast<int>(SA_RESTART | (signal_number == SIGINT ? SA_RESETHAND : 0));
    ::sigaction(signal_number, &action, nullptr);
  }
}

bool is_interrupted() { return has_signal; }

}  // namespace varve::cli
