#pragma once

#include <deque>

#include "health/health.pb.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::health {

inline constexpr const char* probe_file_name = "probe";
// Used if probe_file_name cannot be opened: a file with a corrupt inode cannot be deleted either.
inline constexpr const char* fallback_probe_file_name = "fallback_probe";

struct Device {
  std::string directory;
  bool has_log = false;
  bool has_store = false;
};

// A configured device that the node has started without.
struct ExcludedDevice {
  Device device;
  std::string fault;  // A sentence that names the directory, the cause and the remedy.
};

inline bool is_device_stalled(const DeviceReport& device) {
  return Duration(device.pending_ns()) >= 3s;
}

inline bool is_device_working(const DeviceReport& device) {
  return !is_device_stalled(device) && device.error().empty();
}

inline bool is_failed_log_device(const DeviceReport& device) {
  return device.has_log() && !is_device_working(device);
}

// Overwrites, syncs and reads one block of the file "probe" in each data directory once a second. A
// probe queues with the device's real work, and also finds the fault of a device that has none.
// Thread: one event loop, which never blocks on a device.
class DeviceMonitor {
 public:
  DeviceMonitor(Runtime& runtime, const std::vector<Device>& devices);

  const std::deque<DeviceReport>& get_reports() const { return reports_; }

 private:
  Task<> probe_periodically(DeviceReport& report);
  Task<Status> run_probe(DeviceReport& report, std::unique_ptr<File>& file);

  Runtime& runtime_;
  std::deque<DeviceReport> reports_;
  TaskGroup tasks_;
};

}  // namespace varve::health
