#pragma once

#include <cerrno>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "base/result.h"

// Blocking file operations for process start-up and the command line. Protocol code uses
// runtime/file_system.h instead.
namespace varve::node {

using Path = std::filesystem::path;

// Describes errno as "cannot ACTION 'PATH': CAUSE".
Status make_errno_error(std::string_view action, const Path& path, int error_number = errno);

class HostFile {
 public:
  // A created file is accessible only to its owner.
  static Result<HostFile> open(const Path& path, int flags);

  HostFile(HostFile&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}
  ~HostFile();

  int get_descriptor() const { return descriptor_; }
  const Path& get_path() const { return path_; }
  // Fills destination; reaching the end of the file first is an error.
  Status read_at(uint64_t offset, std::span<std::byte> destination) const;
  Status write_at(uint64_t offset, std::span<const std::byte> bytes) const;
  Status sync() const;

 private:
  HostFile(int descriptor, Path path) : descriptor_(descriptor), path_(std::move(path)) {}

  int descriptor_;
  Path path_;
};

// Refuses a file of more than 16 MiB.
Result<std::string> read_text_file(const Path& path);
// The same, from the current offset of descriptor. Errors name path.
Result<std::string> read_text(int descriptor, const Path& path);
// Replaces path atomically and durably, creating its directory if necessary.
Status write_private_file(const Path& path, std::string_view contents);
Status rename_durably(const Path& old_path, const Path& new_path);
// Also creates missing parents.
Status create_private_directory(const Path& path);
bool has_directory_entries(const Path& path);
bool is_existing_path(const Path& path);

// Takes a POSIX record lock, which this process holds until it closes any descriptor of path.
Result<HostFile> acquire_file_lock(const Path& path);
// Returns the other process that holds the lock. Unlike a recorded pid, the result is never stale.
std::optional<int> find_lock_holder(const Path& path);

}  // namespace varve::node
