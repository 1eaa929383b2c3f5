#include "node/device_registry.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/safety_rule.h"
#include "control/mount_record.h"
#include "meta/cluster/etcd_session.h"
#include "meta/transaction_runner.h"
#include "node/compat/legacy_device_files.h"
#include "node/device_label.h"
#include "runtime/runtime.h"

namespace varve::node {
namespace {

using DeviceEntry = admin::MountRecord::Directory;

struct FoundDevice {
  Path directory;
  bool has_label = false;  // Also if it is unreadable, or a generation of an older release.
  bool is_member = false;
  DeviceId member_id{};  // Zero unless etcd lists it.
  Status label_error;
};

// etcd's record of a node, and what it says about the node's directories.
struct Registry {
  admin::MountRecord record;
  std::vector<FoundDevice> devices;

  bool has_member() const { return std::ranges::any_of(devices, &FoundDevice::is_member); }
  // Returns null for an id that is zero or not listed.
  const DeviceEntry* find_entry(DeviceId id) const {
    const auto& entries = record.directories();
    const auto entry = std::ranges::find(entries, get_value(id), &DeviceEntry::device_id);
    return id == DeviceId{} || entry == entries.end() ? nullptr : &*entry;
  }
};

bool is_mount_point(const Path& path) {
  struct statx attributes{};
  // XFS fails every call after it has shut down, but it is still mounted.
  if (statx(AT_FDCWD, path.c_str(), 0, 0, &attributes) != 0) return errno == EIO;
  return (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

std::string find_mount_point(const Path& directory) {
  std::error_code error;
  Path path = std::filesystem::weakly_canonical(directory, error);
  while (path.has_relative_path() && !is_mount_point(path)) path = path.parent_path();
  return path;
}

// legacy_generation is zero once the devices of an older release have been retired.
FoundDevice identify_device(const Registry& registry, uint64_t legacy_generation, Path directory) {
  FoundDevice device{.directory = std::move(directory)};
  const auto check_label_file = [&](const Status& status) {
    if (absl::IsNotFound(status)) return false;
    device.has_label = true;
    device.label_error.Update(status);
    return status.ok();
  };
  const Result<DeviceLabel> label = read_device_label(device.directory);
  if (check_label_file(label.status())) {
    if (registry.find_entry(label->id) != nullptr) {
      device.member_id = label->id;
    } else if (registry.find_entry(label->previous_id) != nullptr &&
               is_rule_enforced("node.label_keeps_previous_id")) {
      device.member_id = label->previous_id;
    }
    device.is_member = device.member_id != DeviceId{};
  }
  const Result<std::string> text = read_text_file(get_legacy_generation_path(device.directory));
  if (uint64_t number = 0; check_label_file(text.status()) && absl::SimpleAtoi(*text, &number))
    device.is_member |= legacy_generation != 0 && number >= legacy_generation;
  return device;
}

Task<Result<Registry>> read_registry(meta::Attempt& attempt, NodeId id,
                                     std::vector<Path> directories) {
  const std::vector<std::string> keys{control::get_mount_key(id), get_legacy_generation_key(id)};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await attempt.read_many(keys));
  VARVE_CO_ASSIGN_OR_RETURN(auto record, meta::parse_versioned<admin::MountRecord>(entries[0]));
  const LegacyGeneration generation = parse_legacy_generation(entries[1]);
  Registry registry{.record = std::move(record.value)};
  if (registry.record.address().empty()) registry.record.set_address(generation.address);
  for (Path& directory : directories)
    registry.devices.push_back(identify_device(registry, generation.number, std::move(directory)));
  co_return registry;
}

Task<Result<Registry>> load_registry(meta::MetaStore& meta, NodeId id,
                                     std::vector<Path> directories) {
  Registry registry;
  const auto read = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(registry, co_await read_registry(attempt, id, directories));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await meta::run_transaction(meta, {.waits_for_etcd = true}, read));
  co_return registry;
}

std::vector<UnmountedDevice> list_unmounted_devices(const Registry& registry) {
  std::vector<UnmountedDevice> unmounted_devices;
  for (const FoundDevice& device : registry.devices) {
    if (device.member_id != DeviceId{}) continue;  // Its data may have been moved here.
    for (const DeviceEntry& entry : registry.record.directories()) {
      // A replacement may also be mounted below the recorded mount point.
      if (entry.path() != device.directory || is_mount_point(entry.mount_point()) ||
          read_legacy_mount_point(device.directory) == entry.mount_point() ||
          find_mount_point(device.directory).starts_with(entry.mount_point() + "/")) {
        continue;
      }
      unmounted_devices.push_back(
          {device.directory,
           fmt::format("the device of '{}' is not mounted at '{}'; mount it or an empty "
                       "replacement there, or configure another directory, and restart the node",
                       entry.path(), entry.mount_point())});
    }
  }
  return unmounted_devices;
}

Status check_membership(const Registry& registry, NodeId id) {
  if (registry.has_member() || registry.record.address().empty()) return {};
  for (const FoundDevice& device : registry.devices) {
    if (device.label_error.ok()) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "{}; if no other host has replaced this one, delete that file",
                      std::string(device.label_error.message()));
  }
  // Otherwise a former host that boots would evict its replacement.
  if (std::ranges::none_of(registry.devices, &FoundDevice::has_label) ||
      !is_rule_enforced("node.retired_devices_are_refused")) {
    return {};
  }
  return meta::make_superseded_error(
      describe_superseded_device(registry.devices.front().directory, id));
}

// Returns nullopt if the log's device has been replaced or removed together with its data.
std::optional<Path> find_former_log_directory(const Registry& registry, const NodeConfig& node) {
  const auto& entries = registry.record.directories();
  const auto entry = std::ranges::find_if(entries, &DeviceEntry::has_log);
  if (entry == entries.end()) {
    if (has_directory_entries(node.get_log_directory())) return std::nullopt;
    return find_legacy_log_directory(node.data_directories);
  }
  for (const FoundDevice& device : registry.devices) {
    if (registry.find_entry(device.member_id) == &*entry) return device.directory / "log";
  }
  if (entry->has_store() || !registry.has_member()) return std::nullopt;
  return Path(entry->path()) / "log";
}

Status check_log_directory(const Registry& registry, const NodeConfig& node) {
  if (!node.has_role("log") || !is_rule_enforced("node.log_stays_on_its_device")) return {};
  const std::optional<Path> former_path = find_former_log_directory(registry, node);
  const Path path = node.get_log_directory();
  std::error_code error;
  if (!former_path || !has_directory_entries(*former_path) ||
      std::filesystem::equivalent(*former_path, path, error)) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "'log_directory' or the first of 'data_directories' has changed, but '{}' "
                    "still holds the log; undo that change, or move the log to '{}'",
                    former_path->string(), path.string());
}

// Returns false for a full device, which must not stop the start.
Result<bool> try_write_label(const Path& directory, DeviceLabel label) {
  const Status status = write_device_label(directory, label);
  if (absl::IsResourceExhausted(status)) return false;
  VARVE_RETURN_IF_ERROR(status);
  return true;
}

// Returns the id under which etcd is to list device. A member gets unused_id in its label before
// etcd does, since it is recognized by the previous id meanwhile. Any other device is labeled
// afterwards, since it is adopted again if it lacks a label.
Result<DeviceId> assign_device_id(const Registry& registry, const FoundDevice& device,
                                  bool has_new_address, DeviceId unused_id) {
  if (!device.is_member) return unused_id;
  if (const DeviceEntry* const entry = registry.find_entry(device.member_id)) {
    const bool has_moved =
        has_new_address || entry->mount_point() != find_mount_point(device.directory);
    if (!has_moved || !is_rule_enforced("node.moved_device_gets_new_id")) return device.member_id;
  }
  VARVE_ASSIGN_OR_RETURN(const bool is_written,
                         try_write_label(device.directory, {unused_id, device.member_id}));
  return is_written ? unused_id : device.member_id;
}

// An entry without an id still has the mount point, which a former host may lack when it boots.
void add_unused_entries(const Registry& registry, bool retires_all, bool has_log,
                        admin::MountRecord& record) {
  for (DeviceEntry entry : registry.record.directories()) {
    if (std::ranges::count(registry.devices, Path(entry.path()), &FoundDevice::directory) > 0)
      continue;
    const bool is_at_other_path = std::ranges::count(registry.devices, DeviceId{entry.device_id()},
                                                     &FoundDevice::member_id) > 0;
    if (retires_all || is_at_other_path) entry.clear_device_id();
    if (has_log) entry.clear_has_log();
    *record.add_directories() = std::move(entry);
  }
}

}  // namespace

Task<Result<std::vector<UnmountedDevice>>> find_unmounted_devices(meta::MetaStore& meta, NodeId id,
                                                                  std::vector<Path> directories) {
  VARVE_CO_ASSIGN_OR_RETURN(const Registry registry,
                            co_await load_registry(meta, id, std::move(directories)));
  co_return list_unmounted_devices(registry);
}

Task<Status> check_devices(meta::MetaStore& meta, NodeConfig node) {
  VARVE_CO_ASSIGN_OR_RETURN(const Registry registry,
                            co_await load_registry(meta, node.id, node.list_device_directories()));
  // Older data below the mount point of a missing device is not a replaced host.
  const std::vector<UnmountedDevice> unmounted_devices = list_unmounted_devices(registry);
  if (unmounted_devices.empty()) VARVE_CO_RETURN_IF_ERROR(check_membership(registry, node.id));
  const Status status = unmounted_devices.empty()
                            ? check_log_directory(registry, node)
                            : absl::FailedPreconditionError(unmounted_devices.front().fault);
  if (status.ok()) co_return status;
  (co_await record_start_error(meta, node.id, std::string(status.message()))).IgnoreError();
  co_return status;
}

Task<Status> record_devices(meta::MetaStore& meta, NodeConfig node) {
  const std::vector<Path> directories = node.list_device_directories();
  std::map<Path, DeviceId> unused_ids;
  for (const Path& directory : directories)
    unused_ids[directory] = DeviceId{Runtime::get_current().get_random() | 1};
  admin::MountRecord record;
  const auto replace_record = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const Registry registry,
                              co_await read_registry(attempt, node.id, directories));
    record.Clear();
    record.set_node_id(get_value(node.id));
    record.set_address(node.get_address(Service::control));
    const bool has_new_address = record.address() != registry.record.address();
    bool has_legacy_member = false;
    for (const FoundDevice& device : registry.devices) {
      VARVE_CO_ASSIGN_OR_RETURN(
          const DeviceId id,
          assign_device_id(registry, device, has_new_address, unused_ids.at(device.directory)));
      has_legacy_member |= id == DeviceId{};
      DeviceEntry& entry = *record.add_directories();
      entry.set_path(device.directory);
      entry.set_mount_point(find_mount_point(device.directory));
      entry.set_device_id(get_value(id));
      entry.set_has_log(node.has_role("log") &&
                        device.directory / "log" == node.get_log_directory());
      entry.set_has_store(device.directory != node.log_device_directory);
    }
    const bool retires_all = has_new_address || !registry.has_member();
    add_unused_entries(registry, retires_all, node.has_role("log"), record);
    if (record.SerializeAsString() != registry.record.SerializeAsString())
      attempt.put_message(control::get_mount_key(node.id), record);
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue generation,
                              co_await attempt.read(get_legacy_generation_key(node.id)));
    if (!generation.exists() || (retires_all && !has_legacy_member))
      attempt.put(generation.key, retire_legacy_generation(generation, record.address()));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await meta::run_transaction(meta, {.waits_for_etcd = true}, replace_record));
  for (const DeviceEntry& entry : record.directories()) {
    const DeviceId id{entry.device_id()};
    if (!unused_ids.contains(entry.path()) || id == DeviceId{}) continue;
    bool has_label = read_device_label(entry.path()).value_or(DeviceLabel()).id == id;
    if (!has_label) {
      VARVE_CO_ASSIGN_OR_RETURN(has_label, try_write_label(entry.path(), {.id = id}));
    }
    if (has_label) remove_legacy_device_files(entry.path());
  }
  co_return Status();
}

gc::UnusedDirectories find_unused_directories(const NodeConfig& node) {
  std::vector<Path> used_paths;
  if (node.has_role("log")) used_paths.push_back(node.get_log_directory());
  if (node.has_role("store")) {
    for (const std::string& path : node.get_store_directories()) used_paths.emplace_back(path);
  }
  // A directory that contains one in use is in use too, by the configured path and the real one.
  for (const Path& directory : node.list_device_directories()) used_paths.push_back(directory);
  for (const Path& used_path : std::vector(used_paths)) {
    std::error_code error;
    for (Path path : {used_path, std::filesystem::canonical(used_path, error)}) {
      for (; path.has_relative_path(); path = path.parent_path()) used_paths.push_back(path);
    }
  }
  // A link or a second mount gives a directory in use another path.
  const auto is_unused = [&](const Path& path) {
    std::error_code error;
    return is_existing_path(path) && std::ranges::none_of(used_paths, [&](const Path& used_path) {
             return path == used_path || std::filesystem::equivalent(path, used_path, error);
           });
  };
  gc::UnusedDirectories unused;
  for (const Path& directory : node.list_device_directories()) {
    if (is_unused(directory / "log")) unused.log_paths.push_back(directory / "log");
    if (is_unused(directory / "store")) unused.store_paths.push_back(directory / "store");
  }
  return unused;
}

Task<Status> record_start_error(meta::MetaStore& meta, NodeId id, std::string error) {
  const auto set_error = [&](meta::Versioned<admin::MountRecord>& record) {
    record.value.set_node_id(get_value(id));
    record.value.set_start_error(error);
    return Status();
  };
  co_return (co_await meta::update_message<admin::MountRecord>(
                 meta, {.waits_for_etcd = true}, control::get_mount_key(id), set_error))
      .status();
}

}  // namespace varve::node
