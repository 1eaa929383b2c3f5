#include "node/stalled_process.h"

#include <dirent.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <climits>
#include <csignal>
#include <cstring>
#include <fstream>
#include <set>
#include <sstream>

#include "base/units.h"
#include "runtime/file_descriptor.h"

namespace varve::node {
namespace {

constexpr size_t child_stack_size = 256 * kibibyte;
// The killed threads complete their system calls on the working devices within this time.
constexpr unsigned system_call_grace_seconds = 1;

struct Mapping {
  uintptr_t begin_address = 0;
  uintptr_t end_address = 0;
};

struct ChildOptions {
  int parent_pid = 0;
  std::set<dev_t> stalled_devices;
  std::vector<Mapping> ring_mappings;
  char* const* arguments = nullptr;
  char* const* environment = nullptr;
};

// A mapping keeps its io_uring alive, whose requests keep their sockets and files open.
std::vector<Mapping> list_ring_mappings() {
  std::vector<Mapping> mappings;
  std::ifstream file("/proc/self/maps");
  for (std::string line; std::getline(file, line);) {
    if (!line.ends_with("anon_inode:[io_uring]")) continue;
    Mapping& mapping = mappings.emplace_back();
    char separator = 0;
    std::istringstream(line) >> std::hex >> mapping.begin_address >> separator >>
        mapping.end_address;
  }
  return mappings;
}

void release_descriptor(int descriptor, const std::set<dev_t>& stalled_devices) {
  struct stat file_status{};
  if (::fstat(descriptor, &file_status) == 0 && stalled_devices.contains(file_status.st_dev))
    return;
  // An event loop that waits for the device keeps its io_uring, and with that its sockets.
  ::shutdown(descriptor, SHUT_RDWR);
  ::close(descriptor);
}

void release_descriptors(const std::set<dev_t>& stalled_devices) {
  const int directory = ::open("/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 4096> entries{};
  for (ssize_t size = 0; (size = ::getdents64(directory, entries.data(), entries.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(&entries[offset]);
      offset += entry->d_reclen;
      int descriptor = 0;
      std::from_chars(entry->d_name, entry->d_name + std::strlen(entry->d_name), descriptor);
      if (descriptor > STDERR_FILENO && descriptor != directory)
        release_descriptor(descriptor, stalled_devices);
    }
  }
}

// It shares the memory and the descriptor table of its parent, whose threads may hold any mutex
// when they are killed. So it must neither allocate nor log.
int run_child(void* argument) {
  const auto& options = *static_cast<const ChildOptions*>(argument);
  if (::getppid() == options.parent_pid) ::kill(options.parent_pid, SIGKILL);
  ::sleep(system_call_grace_seconds);
  for (const auto& [begin_address, end_address] : options.ring_mappings)
    ::syscall(SYS_munmap, begin_address, end_address - begin_address);
  release_descriptors(options.stalled_devices);
  ::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC);
  ::execve("/proc/self/exe", options.arguments, options.environment);
  return EXIT_FAILURE;
}

}  // namespace

bool can_replace_stalled_process() { return ::getpid() != 1; }

Status replace_stalled_process(const std::vector<Path>& stalled_directories, char* const* arguments,
                               char* const* environment) {
  ChildOptions options{.parent_pid = ::getpid(),
                       .ring_mappings = list_ring_mappings(),
                       .arguments = arguments,
                       .environment = environment};
  for (const Path& directory : stalled_directories) {
    // The open lock file keeps the directory in the kernel's cache, so this reads no device.
    struct stat file_status{};
    if (::stat(directory.c_str(), &file_status) != 0) return make_errno_error("inspect", directory);
    options.stalled_devices.insert(file_status.st_dev);
  }
  std::vector<std::byte> stack(child_stack_size);
  // CLONE_VFORK suspends this thread until the child kills it.
  const int flags = CLONE_VM | CLONE_FILES | CLONE_VFORK | SIGCHLD;
  ::clone(run_child, stack.data() + stack.size(), flags, &options);
  return make_errno_error("execute", "/proc/self/exe");
}

void release_process_memory(int pid) {
  const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (process.is_valid()) ::syscall(SYS_process_mrelease, process.get_number(), 0);
}

}  // namespace varve::node
