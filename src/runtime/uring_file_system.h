#pragma once

#include "runtime/file_system.h"

namespace varve {

class UringRuntime;

// Blocks until no file in directory is open as a File, or has an operation in flight. The kernel
// completes the writes of a killed process after that process has exited. Every File holds a shared
// flock(2), which lasts as long as any request refers to the open file.
Status wait_for_earlier_file_operations(const std::string& directory);

// The host's file systems. File data goes through io_uring, and operations on names through the
// blocking pool. New files have mode 0600 and new directories 0700.
class UringFileSystem final : public FileSystem {
 public:
  explicit UringFileSystem(UringRuntime& runtime) : runtime_(runtime) {}

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenMode mode) override;
  Task<Status> remove_file(std::string path) override;
  Task<Status> rename_file(std::string old_path, std::string new_path) override;
  Task<Status> create_directories(std::string path) override;
  Task<Status> sync_directory(std::string path) override;
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override;
  Task<Result<SpaceUsage>> get_space_usage(std::string path) override;

 private:
  UringRuntime& runtime_;
};

// Fails unless the device of the regular file at path takes direct writes of
// Buffer::direct_io_alignment bytes. It blocks.
Status check_sector_size(const std::string& path);

}  // namespace varve
