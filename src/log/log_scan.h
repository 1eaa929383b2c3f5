#pragma once

#include "log/log_file.h"

namespace varve::log {

struct ScannedLog {
  std::vector<std::shared_ptr<LogFile>> files;
  std::vector<StoredBatch> batches;  // Every intact batch; all are durable.
  FramePosition newest_position;     // Zero for an empty directory.
  // A frame that is known to have been synced is missing. A bad last frame is a torn write.
  bool has_damage = false;
};

// Reads the files in directory, which is created if it is missing. Fails for files of another
// version or with another salt, which a misconfigured node must not overwrite.
Task<Result<ScannedLog>> scan_log_directory(FileSystem& file_system, std::string directory,
                                            uint64_t salt);

// The DeviceCheck of the log files in directory.
Task<Status> check_log_device(FileSystem& file_system, std::string directory);

}  // namespace varve::log
