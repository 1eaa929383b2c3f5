#include "node/device_probe.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "node/data_directory.h"

namespace varve::node {
namespace {

[[noreturn]] void run_child(const Path& directory, int pipe_number) {
  // A stalled child outlives the node, and must not hold its output or other descriptors open.
  ::dup2(pipe_number, STDIN_FILENO);
  ::close_range(STDIN_FILENO + 1, UINT_MAX, 0);
  const Status status = probe_data_directory(directory);
  const std::string message(status.message().substr(0, PIPE_BUF));
  std::_Exit(::write(STDIN_FILENO, message.data(), message.size()) < 0 ? EXIT_FAILURE
                                                                       : EXIT_SUCCESS);
}

}  // namespace

Result<DeviceProbe> DeviceProbe::start(const Path& directory) {
  std::array<int, 2> numbers{};
  if (::pipe2(numbers.data(), O_CLOEXEC) != 0) return make_errno_error("probe", directory);
  SharedDescriptor read_end = adopt_descriptor(numbers[0]);
  const FileDescriptor write_end(numbers[1]);
  const int pid = ::fork();
  if (pid < 0) return make_errno_error("probe", directory);
  if (pid == 0) run_child(directory, write_end.get_number());
  return DeviceProbe(pid, std::move(read_end));
}

std::optional<Status> DeviceProbe::wait_for_result(Clock::time_point deadline) {
  while (!result_) {
    const auto timeout = ceil<std::chrono::milliseconds>(deadline - Clock::now());
    pollfd request{.fd = pipe_->get_number(), .events = POLLIN};
    const int ready_count = ::poll(&request, 1, std::max(static_cast<int>(timeout.count()), 0));
    if (ready_count == 0) break;
    std::array<char, PIPE_BUF> message{};
    const ssize_t size = ready_count < 0 ? -1 : ::read(request.fd, message.data(), message.size());
    if (size < 0) continue;  // A signal has interrupted the call.
    result_ = size == 0 ? Status() : absl::UnavailableError(std::string(message.data(), size));
    ::waitpid(pid_, nullptr, 0);
  }
  return result_;
}

}  // namespace varve::node
