#include "node/mount_check.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "control/mount_record.h"
#include "meta/transaction_runner.h"

namespace varve::node {
namespace {

using MountRecord = meta::Versioned<admin::MountRecord>;

constexpr const char* mount_point_file_name = "mount_point";
constexpr std::string_view missing_mount_prefix = "the device of";

bool is_mount_point(const Path& path) {
  struct statx attributes{};
  // XFS fails every call after it has shut down, but it is still mounted.
  if (statx(AT_FDCWD, path.c_str(), 0, 0, &attributes) != 0) return errno == EIO;
  return (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Path find_mount_point(const Path& directory) {
  std::error_code error;
  Path path = std::filesystem::weakly_canonical(directory, error);
  while (path.has_relative_path() && !is_mount_point(path)) path = path.parent_path();
  return path;
}

bool has_mount_point_file(const Path& directory, const std::string& mount_point) {
  return read_text_file(directory / mount_point_file_name).value_or("") == mount_point;
}

// Returns an empty string if no device is missing.
std::string describe_missing_mount(const admin::MountRecord& record,
                                   const std::vector<Path>& directories) {
  for (const admin::MountRecord::Directory& directory : record.directories()) {
    // A replacement may also be mounted below the recorded mount point.
    if (std::ranges::count(directories, Path(directory.path())) > 0 &&
        !is_mount_point(directory.mount_point()) &&
        !has_mount_point_file(directory.path(), directory.mount_point()) &&
        !find_mount_point(directory.path()).native().starts_with(directory.mount_point() + "/")) {
      return fmt::format(
          "{} '{}' is not mounted at '{}'; mount it or an empty replacement there, or configure "
          "another directory",
          missing_mount_prefix, directory.path(), directory.mount_point());
    }
  }
  return {};
}

Task<Status> update_record(meta::MetaStore& meta, NodeId id,
                           std::function<void(admin::MountRecord&)> mutate) {
  const auto mutate_record = [&](MountRecord& record) {
    record.value.set_node_id(get_value(id));
    mutate(record.value);
    return Status();
  };
  co_return (co_await meta::update_message<admin::MountRecord>(
                 meta, {.waits_for_etcd = true}, control::get_mount_key(id), mutate_record))
      .status();
}

}  // namespace

bool has_recorded_mount_point(const Path& directory) {
  return is_existing_path(directory / mount_point_file_name);
}

Task<Status> check_mount_points(meta::MetaStore& meta, NodeId id, std::vector<Path> directories) {
  if (directories.empty()) co_return Status();
  std::string error;
  const auto set_start_error = [&](admin::MountRecord& record) {
    error = describe_missing_mount(record, directories);
    // The error of a later check stays in the status while a supervisor restarts the node.
    if (!error.empty() || record.start_error().starts_with(missing_mount_prefix)) {
      record.set_start_error(error);
    }
  };
  VARVE_CO_RETURN_IF_ERROR(co_await update_record(meta, id, set_start_error));
  co_return error.empty() ? Status() : absl::FailedPreconditionError(error);
}

Task<Status> record_start_error(meta::MetaStore& meta, NodeId id, std::string error) {
  co_return co_await update_record(
      meta, id, [&](admin::MountRecord& record) { record.set_start_error(error); });
}

Task<Status> record_mount_points(meta::MetaStore& meta, NodeId id, std::vector<Path> directories) {
  const auto replace_directories = [&](admin::MountRecord& record) {
    const admin::MountRecord previous_record = record;
    record.clear_start_error();
    record.clear_directories();
    for (const admin::MountRecord::Directory& directory : previous_record.directories()) {
      if (std::ranges::count(directories, Path(directory.path())) > 0) continue;
      *record.add_directories() = directory;
    }
    for (const Path& path : directories) {
      admin::MountRecord::Directory& directory = *record.add_directories();
      directory.set_path(path);
      directory.set_mount_point(find_mount_point(path));
    }
  };
  VARVE_CO_RETURN_IF_ERROR(co_await update_record(meta, id, replace_directories));
  for (const Path& path : directories) {
    const std::string mount_point = find_mount_point(path);
    if (has_mount_point_file(path, mount_point)) continue;
    // A full device must not stop the start. Without the file, check_mount_points only refuses
    // more.
    const Status status = write_private_file(path / mount_point_file_name, mount_point);
    if (!absl::IsResourceExhausted(status)) VARVE_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace varve::node
