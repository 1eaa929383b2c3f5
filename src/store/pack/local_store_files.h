#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "base/ids.h"
#include "runtime/read_failure.h"
#include "runtime/runtime.h"
#include "store/pack/pack_format.h"

namespace varve::store {

using varve::format_as;

// A file is named <prefix>-<decimal number>.
enum class FileKind : uint32_t {
  identity,
  reserve_file,
  temporary,
  manifest,
  table,
  run,
  pack,
  journal,  // Only earlier releases write it.
  marks,
  pack_list,
  replacement,
  pack_list_range,
  ranged_pack_list,  // It has the name of a pack_list, which only earlier releases write.
  hole_token,
  known_hole_token,  // The first directory's copy of a hole_token.
  spare,             // Space for a new identity, in the directories that have no reserve_file.
};

// Maps file numbers to the indexes of their directories.
using FileDirectories = absl::btree_map<uint64_t, size_t>;

// Wraps the contents of an identity, manifest or table file in a versioned, checksummed envelope,
// padded for direct I/O.
Buffer encode_envelope(FileKind kind, ByteSpan payload);
uint64_t get_envelope_size(uint64_t payload_size);
// Returns kDataLoss for damage, and kFailedPrecondition for an unknown version.
Result<Buffer> decode_envelope(FileKind kind, const Buffer& bytes);

// Returns Status() for kResourceExhausted, for steps that may be skipped on a full device.
inline Status ignore_full_device(const Status& status) {
  return absl::IsResourceExhausted(status) ? Status() : status;
}

// The data directories of a LocalStore: identity, file names, free space and device failure.
// Every method that changes a file passes its result through check_write.
class StoreFiles {
 public:
  StoreFiles(FileSystem& file_system, const LocalStoreOptions& options)
      : file_system_(file_system),
        options_(options),
        space_(options.directories.size()),
        directory_states_(options.directories.size()) {}

  // Creates the directories, makes their entries durable and establishes the identity.
  Task<Status> open();
  // Instead of open: returns whether that would find a replaced directory, and changes no file.
  Task<Result<bool>> detect_replaced_directory();
  StoreId get_store_id() const { return store_id_; }
  // Keys the checksums of runs. It is the id that the store had when its index was begun.
  StoreId get_index_key() const { return index_key_; }
  // True if open has found a directory without an identity, unless it was added to a complete set.
  // With several directories, it stays true in later processes until clear_replacement_flag.
  bool has_replaced_directory() const { return has_replaced_directory_; }
  Task<Status> clear_replacement_flag();
  Task<Result<FileDirectories>> list_files(FileKind kind);
  Task<Result<std::vector<uint64_t>>> list_directory(FileKind kind, size_t directory_index);

  std::string get_path(FileKind kind, uint64_t number, size_t directory_index) const;
  Task<Result<std::unique_ptr<File>>> open_file(FileKind kind, uint64_t number,
                                                size_t directory_index = 0);
  Task<Result<std::unique_ptr<File>>> create_file(FileKind kind, uint64_t number,
                                                  size_t directory_index = 0);
  // A missing file is not an error.
  Task<Status> remove_file(FileKind kind, uint64_t number, size_t directory_index = 0);
  Task<Status> sync_directory(size_t directory_index = 0);
  // Writes bytes, padded with zeros to io_alignment, in pieces of at most max_io_size.
  Task<Status> write_padded(File& file, uint64_t offset, ByteSpan bytes);
  // Atomically and durably replaces a file with an envelope.
  Task<Status> save_envelope(FileKind kind, uint64_t number, Buffer payload,
                             size_t directory_index = 0);
  // Returns kDataLoss if the file is damaged, or unreadable on a readable device.
  Task<Result<Buffer>> load_envelope(FileKind kind, uint64_t number, size_t directory_index = 0);
  // Like open_file, but returns kDataLoss if the file is missing or cannot be opened on a readable
  // device.
  Task<Result<std::unique_ptr<File>>> open_required_file(FileKind kind, uint64_t number,
                                                         size_t directory_index);

  // Returns kUnavailable unless the identity file or another file of the directory can be read.
  Task<Status> check_readable(size_t directory_index);
  DeviceCheck get_device_check(size_t directory_index) {
    return [this, directory_index] { return check_readable(directory_index); };
  }
  // Call it periodically, with the result of refresh_space. A directory in which no file can be
  // opened any more, or whose device is unmounted, fails the device like a failed write.
  Task<> detect_lost_directories(Status refresh_status);
  // Makes any error other than a full device the permanent device status, and returns that.
  Status check_write(const Status& status);
  const Status& get_device_status() const { return device_status_; }

  Task<Status> refresh_space();
  // Accounts for a write until the next refresh_space.
  void consume_space(size_t directory_index, uint64_t size);
  // Counts each file system once.
  SpaceUsage get_total_space() const;
  size_t get_directory_count() const { return space_.size(); }
  size_t get_emptiest_directory() const;
  // Gives each directory the same number of shards, unless it has much less space than another.
  size_t select_run_directory(uint32_t shard_index) const;

 private:
  struct DirectoryState {
    uint64_t file_system_id = 0;  // As of open.
    size_t space_index = 0;       // The first directory of that file system.
    bool has_failed_check = false;
    int unreachable_count = 0;  // Consecutive calls of detect_lost_directories.
  };

  // Returns the paths that check_readable tries after the identity.
  Task<std::vector<std::string>> list_checked_paths(size_t directory_index);
  // Fails if the directory is on another file system than at open, or none of its files opens.
  Task<Status> check_reachable(size_t directory_index);
  // Frees space for it if other files have filled the device.
  Task<Status> save_identity(Buffer identity, size_t directory_index);
  Task<Status> allocate_spare_file(size_t directory_index);
  void record_file_systems();
  Task<Status> remove_files(FileKind kind, size_t directory_index);
  Task<Result<Buffer>> read_file(std::string path, uint64_t max_size);
  struct Identities {
    StoreId store_id{};   // Zero unless the directories are exactly those of one store.
    StoreId index_key{};  // Zero unless all that have an identity were last used together.
    std::vector<size_t> empty_indexes{};  // The directories without one, if they replace any.
  };
  Task<Result<Identities>> load_identities();
  Task<Status> synchronize_replacement_flag(std::span<const size_t> empty_indexes);
  Task<Status> write_and_rename(FileKind kind, uint64_t number, Buffer envelope,
                                size_t directory_index, uint64_t temporary_number);

  FileSystem& file_system_;
  const LocalStoreOptions& options_;
  StoreId store_id_{};
  StoreId index_key_{};
  bool has_replaced_directory_ = false;
  Status device_status_;
  std::vector<SpaceUsage> space_;
  std::vector<DirectoryState> directory_states_;
  uint64_t next_temporary_number_ = 0;
};

}  // namespace varve::store
