#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace varve {

enum class Durability { unsynced, synced };

// A file that is accessed with direct I/O. Any number of operations may be pending. A power loss
// keeps, drops or tears each unsynced write at sector (512-byte) granularity. A full device is
// kResourceExhausted; other failures are kInternal.
class File {
 public:
  virtual ~File() = default;

  // Any offset and size. The result is shorter than size only at the end of the file.
  // Unlike the other methods, it may be called on any event loop of the process.
  virtual Task<Result<Buffer>> read(uint64_t offset, size_t size) = 0;
  // offset, data.size() and data.data() are multiples of Buffer::direct_io_alignment.
  // Durability::synced makes this write durable, and no other.
  virtual Task<Status> write(uint64_t offset, Buffer data, Durability durability) = 0;
  // Makes all completed writes and the size durable.
  virtual Task<Status> sync() = 0;
  // Like an unsynced write and then sync.
  virtual Task<Status> write_and_sync(uint64_t offset, Buffer data) = 0;
  // Reserves space and extends the file with zeros to at least size.
  virtual Task<Status> allocate(uint64_t size) = 0;
  // Frees an aligned range, which then reads as zeros. It must not be written again.
  virtual Task<Status> punch_hole(uint64_t offset, uint64_t size) = 0;
  virtual Task<Status> truncate(uint64_t size) = 0;
  virtual Task<Result<uint64_t>> get_size() = 0;
};

enum class OpenMode { existing, create };

struct SpaceUsage {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t file_system_id = 0;  // Equal for the paths of one file system. Zero if it is unknown.
};

// Creating, renaming and removing a file is durable only after sync_directory of its parent.
// A missing path is kNotFound.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // OpenMode::create keeps the contents of an existing file.
  virtual Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenMode mode) = 0;
  virtual Task<Status> remove_file(std::string path) = 0;
  virtual Task<Status> rename_file(std::string old_path, std::string new_path) = 0;
  // Durably creates path and its missing parents.
  virtual Task<Status> create_directories(std::string path) = 0;
  virtual Task<Status> sync_directory(std::string path) = 0;
  // Returns the sorted names of the entries.
  virtual Task<Result<std::vector<std::string>>> list_directory(std::string path) = 0;
  virtual Task<Result<SpaceUsage>> get_space_usage(std::string path) = 0;
};

}  // namespace varve
