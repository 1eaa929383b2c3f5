#include "node/device_selection.h"

#include <spdlog/spdlog.h>

#include "node/data_directory.h"
#include "node/device_label.h"

namespace varve::node {
namespace {

// The kernel's default timeout of an NVMe or SCSI command. A change of the store's devices is
// expensive, so a device that is only slow is waited for.
constexpr std::chrono::seconds probe_timeout{30};

}  // namespace

Status DeviceSelection::exclude_failed_devices(const std::vector<Path>& stalled_directories) {
  const std::vector<Path> directories = node_.list_device_directories();
  for (const Path& directory : directories) {
    VARVE_ASSIGN_OR_RETURN(DeviceProbe probe, DeviceProbe::start(directory));
    probes_.emplace(directory, std::move(probe));
  }
  const auto deadline = DeviceProbe::Clock::now() + probe_timeout;
  for (const Path& directory : directories) {
    if (std::ranges::count(stalled_directories, directory) > 0) {
      exclude_device(directory, fmt::format("the device of '{}' has stalled and is not used; "
                                            "restart the node once it works, which keeps its data",
                                            directory.string()));
      continue;
    }
    const Status status = probes_.at(directory).wait_for_result(deadline).value_or(make_error(
        StatusCode::kUnavailable, "a write has been pending for {} s", probe_timeout.count()));
    if (status.ok()) continue;
    exclude_device(directory,
                   fmt::format("the device of '{}' has failed and is not used: {}; remount it and "
                               "restart the node, which keeps its data, and replace it only if it "
                               "fails again",
                               directory.string(), std::string(status.message())));
  }
  if (!node_.data_directories.empty()) return {};
  return absl::UnavailableError(excluded_devices_.front().fault);
}

Status DeviceSelection::probe_excluded_device(const Path& directory) {
  if (!probes_.at(directory).wait_for_result(DeviceProbe::Clock::now())) {
    return make_error(StatusCode::kUnavailable, "the device of '{}' is stalled",
                      directory.string());
  }
  // The probe would otherwise succeed below the mount point of a device that has been unmounted.
  if (!is_data_directory_claimed(directory))
    return make_error(StatusCode::kNotFound, "'{}' has no identity", directory.string());
  return probe_data_directory(directory);
}

Status DeviceSelection::exclude_unmounted_device(const Path& directory, const std::string& fault) {
  std::vector<Path> other_directories = node_.data_directories;
  std::erase(other_directories, directory);
  if (std::ranges::none_of(other_directories, is_device_recorded))
    return absl::FailedPreconditionError(fault);
  exclude_device(directory, fault);
  return {};
}

void DeviceSelection::exclude_device(const Path& directory, std::string fault) {
  spdlog::error("event=device_excluded error=\"{}\"", fault);
  const health::Device device = describe_device(configured_node_, directory);
  std::erase(node_.data_directories, directory);
  if (node_.log_device_directory == directory) node_.log_device_directory.clear();
  // An empty log on another device would turn a fault that may pass into the loss of the log.
  if (device.has_log) std::erase(node_.roles, "log");
  excluded_devices_.push_back({device, std::move(fault)});
}

health::Device describe_device(const NodeConfig& node, const Path& directory) {
  return {.directory = directory,
          .has_log = node.has_role("log") && directory / "log" == node.get_log_directory(),
          .has_store = node.has_role("store") && directory != node.log_device_directory};
}

}  // namespace varve::node
