#pragma once

#include <map>

#include "health/device_monitor.h"
#include "node/cluster_config.h"
#include "node/device_probe.h"

namespace varve::node {

// The devices that a process uses, and those that it leaves out. All methods block.
class DeviceSelection {
 public:
  explicit DeviceSelection(NodeConfig node) : configured_node_(node), node_(std::move(node)) {}

  // Also excludes those that are stalled, and stalled_directories without waiting for a probe.
  // Fails if no data directory works.
  Status exclude_failed_devices(const std::vector<Path>& stalled_directories = {});
  // Fails with fault if that would leave no data directory, or only directories that are new: an
  // empty host must not take the place of one that has the node's data.
  Status exclude_unmounted_device(const Path& directory, const std::string& fault);

  // Succeeds if a new process would use directory, which is excluded. Calls must not overlap.
  Status probe_excluded_device(const Path& directory);

  // It lacks the excluded directories, and the log role if the log is on one of them.
  const NodeConfig& get_node() const { return node_; }
  const std::vector<health::ExcludedDevice>& get_excluded_devices() const {
    return excluded_devices_;
  }

 private:
  void exclude_device(const Path& directory, std::string fault);

  const NodeConfig configured_node_;
  NodeConfig node_;
  std::vector<health::ExcludedDevice> excluded_devices_;
  std::map<Path, DeviceProbe> probes_;  // Those of the start, by directory.
};

// directory is one of node.list_device_directories().
health::Device describe_device(const NodeConfig& node, const Path& directory);

}  // namespace varve::node
