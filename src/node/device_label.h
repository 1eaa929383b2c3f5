#pragma once

#include "base/ids.h"
#include "node/host_files.h"

// The file `device` of a data directory or log directory, by which etcd's record of the node's
// devices recognizes it. All functions block.
namespace varve::node {

// Random, and not zero.
enum class DeviceId : uint64_t {};

struct DeviceLabel {
  DeviceId id{};
  DeviceId previous_id{};  // etcd lists it until a start has recorded id. It may be zero.
};

Path get_label_path(const Path& directory);
// Returns kNotFound if directory has no label.
Result<DeviceLabel> read_device_label(const Path& directory);
Status write_device_label(const Path& directory, DeviceLabel label);
// True once a node of any release has recorded directory in etcd.
bool is_device_recorded(const Path& directory);

// Makes later starts with directory fail, so that they do not take the id back from the node's
// replacement. It also removes the label, so that deleting the file `superseded` permits a start.
Status mark_device_superseded(const Path& directory);
bool is_device_superseded(const Path& directory);
// The error message for a directory that has, or is about to get, that file.
std::string describe_superseded_device(const Path& directory, NodeId id);

}  // namespace varve::node
