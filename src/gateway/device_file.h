#pragma once

#include <optional>

#include "exports/attachment_name.h"
#include "runtime/file_descriptor.h"

// The memory file of a kept vhost-user connection (docs/formats/gateway.md). It tells the keeper
// and the next gateway whether the device is stopped, so that the connection can continue.
namespace varve::gateway {

struct DeviceRecord {
  exports::AttachmentName name;
  bool is_stopped = false;
};

Result<SharedDescriptor> create_device_file(const exports::AttachmentName& name);
void set_device_stopped(const FileDescriptor& file, bool is_stopped);
// Returns nullopt for another kind of file, such as a replay buffer.
std::optional<DeviceRecord> read_device_file(const FileDescriptor& file);

}  // namespace varve::gateway
