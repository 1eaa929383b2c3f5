#include "node/data_directory.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <map>

#include "health/device_monitor.h"
#include "node/device_label.h"
#include "runtime/file_descriptor.h"

namespace varve::node {
namespace {

// A writer's last batch can exceed the log's capacity, and a takeover must copy another before a
// fold frees anything. Each can hold a write of 32 MiB.
constexpr uint64_t log_device_reserve_bytes = 2 * 34 * mebibyte;

bool is_device_error(int error_number) {
  return error_number == EIO || error_number == EROFS || error_number == EUCLEAN ||
         error_number == ENXIO || error_number == EBADMSG;
}

int open_probe_file(const Path& path) {
  return ::open(path.c_str(), O_WRONLY | O_CREAT | O_SYNC | O_CLOEXEC, 0600);
}

// Neighboring inodes share a sector with that of the probe file, and the start needs their files.
bool has_other_corrupt_inode(const Path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename() == health::probe_file_name) continue;
    if (::access(entry->path().c_str(), F_OK) != 0 && is_device_error(errno)) return true;
  }
  return is_device_error(error.value());
}

// Without it, nothing shows which node the directory belongs to.
Status check_identity_is_readable(const Path& directory) {
  const Path path = directory / "identity";
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  char byte = 0;
  posix_fadvise(file.get_number(), 0, 0, POSIX_FADV_DONTNEED);  // The read must reach the device.
  if (file.is_valid() && ::read(file.get_number(), &byte, 1) >= 0) return {};
  if (!is_device_error(errno)) return {};
  const Status status = make_errno_error("read", path);
  return make_error(status.code(), "{}; if the directory is this node's, delete that file",
                    std::string(status.message()));
}

std::string format_identity(int version, std::string_view cluster_id, NodeId id) {
  return fmt::format("version={} cluster_id={} node_id={}", version, cluster_id, id);
}

}  // namespace

Result<HostFile> claim_data_directory(const Path& directory, std::string_view cluster_id,
                                      NodeId id) {
  Result<HostFile> lock = acquire_file_lock(directory / "lock");
  VARVE_RETURN_IF_ERROR(lock.status());
  const Path identity_path = directory / "identity";
  const std::string expected_identity = format_identity(1, cluster_id, id);
  if (!is_existing_path(identity_path)) {
    VARVE_RETURN_IF_ERROR(write_private_file(identity_path, expected_identity + "\n"));
  }
  VARVE_RETURN_IF_ERROR(check_identity_is_readable(directory));
  VARVE_ASSIGN_OR_RETURN(std::string identity, read_text_file(identity_path));
  absl::StripAsciiWhitespace(&identity);
  if (identity != expected_identity && identity != format_identity(2, cluster_id, id)) {
    if (identity.ends_with(expected_identity.substr(expected_identity.find(' ')))) {
      return make_error(StatusCode::kFailedPrecondition,
                        "'{}' says '{:.100}', but this binary supports only versions 1 and 2; "
                        "install a newer release",
                        identity_path.string(), identity);
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "the data directory belongs to another node or cluster: '{}' says '{:.100}', "
                      "expected '{}'",
                      identity_path.string(), identity, expected_identity);
  }
  if (is_device_superseded(directory)) {
    return absl::FailedPreconditionError(describe_superseded_device(directory, id));
  }
  return lock;
}

Status exclude_older_releases(const Path& directory) {
  constexpr std::string_view former_version = "version=1 ";
  const Path path = directory / "identity";
  VARVE_ASSIGN_OR_RETURN(const std::string identity, read_text_file(path));
  const size_t offset = identity.find(former_version);
  if (offset == std::string::npos) return {};
  // One byte changes, so this cannot tear, and needs no space on most file systems.
  VARVE_ASSIGN_OR_RETURN(const HostFile file, HostFile::open(path, O_WRONLY));
  VARVE_RETURN_IF_ERROR(file.write_at(offset, to_bytes(std::string_view("version=2"))));
  return file.sync();
}

Status check_directories_are_distinct(const std::vector<Path>& directories) {
  for (auto first = directories.begin(); first != directories.end(); ++first) {
    for (auto second = first + 1; second != directories.end(); ++second) {
      std::error_code error;
      if (!std::filesystem::equivalent(*first, *second, error)) continue;
      return make_error(StatusCode::kFailedPrecondition,
                        "'{}' and '{}' are the same directory, as when one device is mounted "
                        "twice; mount the right device, or remove one from the configuration",
                        first->string(), second->string());
    }
  }
  return {};
}

bool is_data_directory_claimed(const Path& directory) {
  return is_existing_path(directory / "identity");
}

Status probe_data_directory(const Path& directory) {
  Path path = directory / health::probe_file_name;
  int descriptor = open_probe_file(path);
  if (descriptor < 0 && is_device_error(errno)) {
    Status status = make_errno_error("write", path);
    if (has_other_corrupt_inode(directory)) return status;
    path = directory / health::fallback_probe_file_name;
    descriptor = open_probe_file(path);
    if (descriptor < 0 && errno != ENOSPC && errno != EDQUOT) return status;
  }
  const FileDescriptor file(descriptor);
  if (file.is_valid() && ::write(file.get_number(), "", 1) == 1) {
    return check_identity_is_readable(directory);
  }
  return is_device_error(errno) ? make_errno_error("write", path) : Status();
}

Result<uint64_t> measure_capacity(const NodeConfig& node) {
  if (node.capacity_bytes != 0) return node.capacity_bytes;
  std::map<dev_t, uint64_t> device_sizes;
  for (const Path& directory : node.data_directories) {
    struct stat file_status{};
    struct statvfs file_system{};
    if (stat(directory.c_str(), &file_status) != 0 ||
        statvfs(directory.c_str(), &file_system) != 0) {
      return make_errno_error("inspect", directory);
    }
    device_sizes[file_status.st_dev] = file_system.f_blocks * file_system.f_frsize;
  }
  uint64_t capacity_bytes = 0;
  for (const auto& [device, size_bytes] : device_sizes) capacity_bytes += size_bytes;
  return capacity_bytes;
}

Result<uint64_t> measure_log_capacity_limit(const NodeConfig& node) {
  const Path directory = node.get_log_directory().parent_path();
  struct statvfs file_system{};
  if (statvfs(directory.c_str(), &file_system) != 0) return make_errno_error("inspect", directory);
  const uint64_t root_block_count = file_system.f_bfree - file_system.f_bavail;
  const uint64_t size_bytes = (file_system.f_blocks - root_block_count) * file_system.f_frsize;
  return std::max(subtract_saturating(size_bytes, log_device_reserve_bytes), size_bytes / 4);
}

}  // namespace varve::node
