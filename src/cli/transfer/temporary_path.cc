#include "cli/transfer/temporary_path.h"

#include <unistd.h>

#include <atomic>

namespace varve::cli {
namespace {

// A signal handler takes no context.
std::atomic<const char*> current_path = nullptr;

void remove_file_and_exit(int signal_number) {
  unlink(current_path);
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

TemporaryPath::TemporaryPath(node::Path path) : path_(std::move(path)) {
  current_path = path_.c_str();
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    previous_handlers_[signal_number] = std::signal(signal_number, remove_file_and_exit);
    // A signal that the parent, such as nohup, has ignored stays ignored.
    if (previous_handlers_[signal_number] == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
}

TemporaryPath::~TemporaryPath() {
  unlink(path_.c_str());
  for (const auto& [signal_number, handler] : previous_handlers_)
    std::signal(signal_number, handler);
}

}  // namespace varve::cli
