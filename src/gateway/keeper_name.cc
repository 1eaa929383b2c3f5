#include "gateway/keeper_name.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/hash.h"
#include "runtime/uring_queue.h"

namespace varve::gateway {
namespace {

std::string format_name(const std::string& cluster_id, const std::string& location) {
  return fmt::format("varve-keeper-{}-{}", ::geteuid(),
                     format_hash(compute_hash(to_bytes(cluster_id + " " + location))));
}

// Returns the device of path, and its path from the root of that file system. See proc(5).
Result<std::string> locate_in_file_system(const std::filesystem::path& path) {
  struct statx attributes{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &attributes) != 0) {
    return make_error(StatusCode::kUnavailable, "cannot find the mount of path={}: {}",
                      path.string(), format_errno(errno));
  }
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    std::string root, mount_point;
    if (fields.size() < 5 || fields[0] != fmt::to_string(attributes.stx_mnt_id) ||
        !absl::CUnescape(fields[3], &root) || !absl::CUnescape(fields[4], &mount_point)) {
      continue;
    }
    return fmt::format("{} {}", fields[2], (root / path.lexically_relative(mount_point)).string());
  }
  // A chroot hides the mount that contains its root.
  if (mounts.eof()) return path.string();
  return make_error(StatusCode::kUnavailable, "cannot read /proc/self/mountinfo: {}",
                    format_errno(errno));
}

}  // namespace

Result<std::string> make_keeper_name(const std::string& cluster_id, const std::string& address) {
  if (address.find('/') == std::string::npos) return format_name(cluster_id, address);
  std::error_code error;  // It gives an empty path, which locate_in_file_system refuses.
  const std::filesystem::path path = std::filesystem::canonical(address, error);
  VARVE_ASSIGN_OR_RETURN(const std::string location, locate_in_file_system(path));
  return format_name(cluster_id, location);
}

}  // namespace varve::gateway
