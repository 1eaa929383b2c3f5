#pragma once

#include "log/log_file.h"
#include "log/log_node_options.h"
#include "runtime/semaphore.h"

namespace varve::log {

// Creates, recycles and deletes the files of a log node. A synced write into a hole or an unwritten
// extent also commits the file system's journal, so a new file is filled with zeros ahead of use,
// unless frames are large. Thread: one event loop.
class LogFilePool {
 public:
  LogFilePool(FileSystem& file_system, LogNodeOptions options,
              std::vector<std::shared_ptr<LogFile>> files);

  // Deletes the free files that a full device has left too small, and creates a file unless one is
  // free.
  Task<Status> prepare_free_file();
  // Sets the mean size of the recent frames, which decides whether new files are filled.
  void set_mean_frame_size(uint64_t size) { mean_frame_size_ = size; }
  // Returns a free file, marked as listed. It does not wait for zero-filling to finish. On a full
  // device it resorts to find_unpinned_file; a torn write there can cause a needless loss mark.
  // The last resort is a new file with room for only a manifest.
  Task<Result<LogFile*>> take_free_file(const LogFile* current_file);
  // Returns the largest file other than current_file that holds no needed batch, or null.
  LogFile* find_unpinned_file(const LogFile* current_file) const;
  // Deletes all free files but one.
  Task<Status> delete_surplus_files() { return delete_free_files(SIZE_MAX); }
  // Deletes as many files as have not been needed since the previous call.
  Task<Status> delete_unused_files();

  // From now on, the present files are deleted instead of recycled. Returns the creation_number of
  // the next file.
  uint64_t stop_recycling_present_files() { return min_recycled_number_ = next_creation_number_; }
  // Deletes the free files that are no longer recycled, and returns how many files below
  // creation_number remain.
  Task<Result<size_t>> delete_old_files(uint64_t creation_number);
  // True if a switch away from current_file would close or free a file that is no longer recycled.
  bool has_releasable_old_file(const LogFile* current_file) const;

  // Describes the pinned files.
  std::vector<LogManifestEntry> create_manifest() const;
  // Frees the files that manifest, which is durable in current_file, does not list.
  void release_unlisted_files(std::span<const LogManifestEntry> manifest,
                              const LogFile& current_file);
  // True if a manifest that is written now would free a file that has held batches.
  bool has_releasable_file() const;

  uint64_t get_total_bytes() const { return total_bytes_; }
  uint64_t get_pinned_bytes() const;
  uint64_t get_max_file_size() const { return max_file_size_; }
  // Grows file, which is listed, to at least size. On a full device it deletes the free files.
  Task<Status> extend_file(LogFile& file, uint64_t size);

 private:
  size_t count_surplus_files() const;
  Task<Status> delete_free_files(size_t max_count);
  LogFile* find_free_file() const;
  uint32_t find_unused_index() const;
  // These require mutex_.
  Task<Status> delete_file(const LogFile& file);
  Task<Status> delete_free_files_below(uint64_t size);  // And those that are no longer recycled.
  Task<Status> create_file(uint64_t size);
  Task<Status> initialize_file(LogFile& file);
  uint64_t compute_new_file_size() const;
  static Task<Status> allocate_or_revert(LogFile& file, uint64_t size);
  Task<Status> fill_with_zeros(LogFile& file);

  FileSystem& file_system_;
  const LogNodeOptions options_;
  const uint64_t max_file_size_;
  std::vector<std::shared_ptr<LogFile>> files_;
  uint64_t total_bytes_ = 0;
  size_t min_surplus_count_ = 0;  // Since the last call of delete_unused_files.
  uint64_t next_creation_number_ = 1;
  uint64_t min_recycled_number_ = 0;
  uint64_t mean_frame_size_ = 0;
  bool is_file_awaited_ = false;
  Semaphore mutex_{1};  // Held while a file is created, taken or deleted.
};

}  // namespace varve::log
