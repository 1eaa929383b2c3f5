#include "cli/process.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "runtime/file_descriptor.h"

namespace varve::cli {
namespace {

// Runs prepare in the child, and then the program. prepare makes only async-signal-safe calls, and
// returns false with errno set on failure. Returns once the program has been executed.
Result<int> start_process(const ProgramArguments& arguments, const std::function<bool()>& prepare) {
  std::vector<char*> argument_pointers;
  for (const std::string& argument : arguments) {
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  argument_pointers.push_back(nullptr);

  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0)
    return node::make_errno_error("run", arguments.front());
  const int pid = fork();
  if (pid == 0) {
    const int null_descriptor = open("/dev/null", O_RDONLY);
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    if (dup2(null_descriptor, STDIN_FILENO) >= 0 && prepare()) {
      execvp(argument_pointers.front(), argument_pointers.data());
    }
    const int error_number = errno;
    _exit(write(error_pipe[1], &error_number, sizeof(error_number)) < 0 ? 126 : 127);
  }
  int error_number = errno;
  close(error_pipe[1]);
  const bool has_failed = pid < 0 || read(error_pipe[0], &error_number, sizeof(error_number)) > 0;
  close(error_pipe[0]);
  if (has_failed) return node::make_errno_error("run", arguments.front(), error_number);
  return pid;
}

bool redirect_output(int output_descriptor, int error_descriptor) {
  return dup2(output_descriptor, STDOUT_FILENO) >= 0 && dup2(error_descriptor, STDERR_FILENO) >= 0;
}

Status consume_pipe(const FileDescriptor& pipe, const std::function<Status(ByteSpan)>& consume) {
  for (std::vector<std::byte> bytes(64 * kibibyte);;) {
    const ssize_t size = read(pipe.get_number(), bytes.data(), bytes.size());
    if (size <= 0) return size == 0 ? Status() : node::make_errno_error("read", "a pipe");
    VARVE_RETURN_IF_ERROR(consume(std::span(bytes).first(size)));
  }
}

}  // namespace

Status stream_program_output(const ProgramArguments& arguments, const node::Path& input_path,
                             const std::function<Status(ByteSpan)>& consume,
                             const SuccessCriteria& criteria) {
  std::array<int, 2> output_pipe{};
  if (pipe2(output_pipe.data(), O_CLOEXEC) != 0)
    return node::make_errno_error("run", arguments.front());
  const FileDescriptor error_file(memfd_create("stderr", MFD_CLOEXEC));
  const Result<int> pid = start_process(arguments, [&] {
    return dup2(open(input_path.c_str(), O_RDONLY | O_CLOEXEC), STDIN_FILENO) >= 0 &&
           redirect_output(output_pipe[1], error_file.get_number());
  });
  close(output_pipe[1]);
  // Closing the pipe ends a program whose output is no longer consumed.
  const Status consumption = consume_pipe(FileDescriptor(output_pipe[0]), consume);
  VARVE_RETURN_IF_ERROR(pid.status());
  int wait_status = -1;
  waitpid(*pid, &wait_status, 0);
  VARVE_RETURN_IF_ERROR(consumption);
  std::string error_text =
      node::read_text_file(fmt::format("/proc/self/fd/{}", error_file.get_number())).value_or("");
  absl::StripAsciiWhitespace(&error_text);
  if (WIFEXITED(wait_status) && criteria.exit_codes.contains(WEXITSTATUS(wait_status)) &&
      (criteria.allows_warnings || error_text.empty())) {
    return {};
  }
  return make_error(StatusCode::kUnknown, "{} failed: {}", arguments.front(), error_text);
}

Result<std::string> run_program(const ProgramArguments& arguments,
                                const std::set<int>& success_exit_codes) {
  std::string output;
  const auto append_bytes = [&](ByteSpan bytes) {
    output += to_string_view(bytes);
    return Status();
  };
  VARVE_RETURN_IF_ERROR(
      stream_program_output(arguments, "/dev/null", append_bytes, {success_exit_codes}));
  return output;
}

Result<ChildProcess> ChildProcess::start(const ProgramArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const int pid, start_process(arguments, [] {
                           return prctl(PR_SET_PDEATHSIG, SIGKILL) == 0;
                         }));
  return ChildProcess(pid);
}

ChildProcess::~ChildProcess() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool ChildProcess::has_exited() const { return has_child_exited(pid_); }

Result<int> start_daemon(const DaemonOptions& options) {
  VARVE_RETURN_IF_ERROR(node::create_private_directory(options.log_path.parent_path()));
  VARVE_RETURN_IF_ERROR(node::create_private_directory(options.lock_path.parent_path()));
  VARVE_ASSIGN_OR_RETURN(const node::HostFile log_file,
                         node::HostFile::open(options.log_path, O_WRONLY | O_CREAT | O_APPEND));
  return start_process(options.arguments, [&] {
    // A record lock survives execve as long as its descriptor stays open.
    const int lock_descriptor = open(options.lock_path.c_str(), O_RDWR | O_CREAT, 0600);
    umask(0077);
    prctl(PR_SET_TIMERSLACK, options.timer_slack / 1ns);
    return lockf(lock_descriptor, F_TLOCK, 0) == 0 && setsid() >= 0 &&
           chdir(options.working_directory.c_str()) == 0 &&
           redirect_output(log_file.get_descriptor(), log_file.get_descriptor());
  });
}

bool has_child_exited(int pid) {
  siginfo_t info{};
  return waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid != 0;
}

node::Path get_executable_path() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace varve::cli
