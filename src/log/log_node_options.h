#pragma once

#include <functional>
#include <string>

#include "base/units.h"

namespace varve::log {

// What a log node that has stopped for a restart tells its next process, through memory. That
// process can then verify that it has forgotten no batch. The default proves nothing.
struct LogHandover {
  uint64_t start_count = 0;
  uint64_t synced_frame_number = 0;
  uint64_t first_intact_start_count = 0;  // As in SealResponse.
};

struct LogNodeOptions {
  // Holds only log files. It is created if it is missing.
  std::string directory;
  // Bounds the total size of the files, apart from batches larger than a file and the copies that
  // recovery needs. Space is taken on demand and returned when it is not used.
  uint64_t capacity_bytes = 8 * gibibyte;
  // Bounds the entry headers that are kept in memory.
  uint64_t max_index_bytes = 512 * mebibyte;
  // New files grow from the first size to the second, and to at most capacity_bytes / 16.
  uint64_t min_file_size = 4 * mebibyte;
  uint64_t max_file_size = 64 * mebibyte;
  // Bounds one device write, unless it has a single batch.
  uint64_t max_frame_size = 2 * mebibyte;
  // Bounds the batches that wait for the device.
  uint64_t max_queued_bytes = 256 * mebibyte;
  // Appends are refused while a device write has been pending for this long, plus the time that its
  // bytes take at the lowest rate of a device that counts as working.
  Duration device_stall_timeout = 1s;
  uint64_t min_device_bytes_per_second = 512 * kibibyte;
  // The period of publishing the high-water mark and of looking up inactive streams in etcd.
  Duration maintenance_interval = 2s;
  // Files are deleted once they have not been needed for this long.
  Duration idle_timeout = 30s;
  LogHandover handover;
  // Called with the arrival time of each batch, so that other users of the device can yield.
  std::function<void(MonotonicTime)> report_append = [](MonotonicTime /*time*/) {};
};

}  // namespace varve::log
