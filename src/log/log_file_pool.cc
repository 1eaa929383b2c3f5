#include "log/log_file_pool.h"

#include <algorithm>
#include <set>

namespace varve::log {
namespace {

// Small enough that a frame which queues behind one such write is barely delayed.
constexpr uint64_t zero_fill_write_size = 128 * kibibyte;
// For frames of this mean size, writing the space twice costs more than the journal's commits.
constexpr uint64_t min_unfilled_frame_size = 256 * kibibyte;

}  // namespace

LogFilePool::LogFilePool(FileSystem& file_system, LogNodeOptions options,
                         std::vector<std::shared_ptr<LogFile>> files)
    : file_system_(file_system),
      options_(std::move(options)),
      max_file_size_(align_up(std::min(options_.max_file_size, options_.capacity_bytes / 16),
                              log_frame_alignment)),
      files_(std::move(files)) {
  for (const auto& file : files_) total_bytes_ += file->size;
}

Task<Status> LogFilePool::prepare_free_file() {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  VARVE_CO_RETURN_IF_ERROR(
      co_await delete_free_files_below(std::min(options_.min_file_size, max_file_size_)));
  if (find_free_file() != nullptr) co_return Status();
  co_return co_await create_file(compute_new_file_size());
}

Task<Result<LogFile*>> LogFilePool::take_free_file(const LogFile* current_file) {
  is_file_awaited_ = true;
  const Semaphore::Permit lock = co_await mutex_.acquire();
  is_file_awaited_ = false;
  VARVE_CO_RETURN_IF_ERROR(co_await delete_free_files_below(0));
  Status status;
  if (find_free_file() == nullptr) status = co_await create_file(compute_new_file_size());
  if (absl::IsResourceExhausted(status) && find_unpinned_file(current_file) == nullptr) {
    status = co_await create_file(log_frame_alignment);
  }
  LogFile* file =
      absl::IsResourceExhausted(status) ? find_unpinned_file(current_file) : find_free_file();
  if (file == nullptr) co_return status;
  file->is_listed = true;
  min_surplus_count_ = std::min(min_surplus_count_, count_surplus_files());
  co_return file;
}

LogFile* LogFilePool::find_unpinned_file(const LogFile* current_file) const {
  LogFile* largest = nullptr;
  for (const auto& file : files_) {
    if (file.get() == current_file || file->is_pinned()) continue;
    if (largest == nullptr || file->size > largest->size) largest = file.get();
  }
  return largest;
}

Task<Status> LogFilePool::delete_unused_files() {
  const Status status = co_await delete_free_files(min_surplus_count_);
  min_surplus_count_ = count_surplus_files();
  co_return status;
}

Task<Result<size_t>> LogFilePool::delete_old_files(uint64_t creation_number) {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  VARVE_CO_RETURN_IF_ERROR(co_await delete_free_files_below(0));
  const size_t count = std::ranges::count_if(
      files_, [&](const auto& file) { return file->creation_number < creation_number; });
  if (count == 0)
    VARVE_CO_RETURN_IF_ERROR(co_await file_system_.sync_directory(options_.directory));
  co_return count;
}

bool LogFilePool::has_releasable_old_file(const LogFile* current_file) const {
  return std::ranges::any_of(files_, [&](const auto& file) {
    return file->creation_number < min_recycled_number_ && file->is_listed &&
           (file.get() == current_file || !file->is_pinned());
  });
}

size_t LogFilePool::count_surplus_files() const {
  return std::max<size_t>(std::ranges::count(files_, false, &LogFile::is_listed), 1) - 1;
}

Task<Status> LogFilePool::delete_free_files(size_t max_count) {
  for (size_t deleted_count = 0;; ++deleted_count) {
    const Semaphore::Permit lock = co_await mutex_.acquire();
    if (deleted_count == max_count || count_surplus_files() == 0) co_return Status();
    // The largest free file is taken first, so the unused ones are the smallest.
    const auto smallest = std::ranges::min_element(
        files_, {}, [](const auto& file) { return std::pair(file->is_listed, file->size); });
    VARVE_CO_RETURN_IF_ERROR(co_await delete_file(**smallest));
  }
}

Task<Status> LogFilePool::delete_free_files_below(uint64_t size) {
  while (true) {
    const auto file = std::ranges::find_if(files_, [&](const auto& candidate) {
      return !candidate->is_listed &&
             (candidate->size < size || candidate->creation_number < min_recycled_number_);
    });
    if (file == files_.end()) co_return Status();
    VARVE_CO_RETURN_IF_ERROR(co_await delete_file(**file));
  }
}

Task<Status> LogFilePool::delete_file(const LogFile& file) {
  const std::string path = get_log_file_path(options_.directory, file.contents.file_index);
  total_bytes_ -= file.size;
  std::erase_if(files_, [&](const auto& candidate) { return candidate.get() == &file; });
  co_return co_await file_system_.remove_file(path);
}

std::vector<LogManifestEntry> LogFilePool::create_manifest() const {
  std::vector<LogManifestEntry> manifest;
  for (const auto& file : files_) {
    if (file->is_pinned()) manifest.push_back(file->contents);
  }
  return manifest;
}

void LogFilePool::release_unlisted_files(std::span<const LogManifestEntry> manifest,
                                         const LogFile& current_file) {
  for (const auto& file : files_) {
    file->is_listed =
        file.get() == &current_file ||
        std::ranges::count(manifest, file->contents.file_index, &LogManifestEntry::file_index) > 0;
  }
}

bool LogFilePool::has_releasable_file() const {
  return std::ranges::any_of(files_, [](const auto& file) {
    return file->is_listed && file->contents.batch_frame_count > 0 && !file->is_pinned();
  });
}

uint64_t LogFilePool::get_pinned_bytes() const {
  uint64_t pinned_bytes = 0;
  for (const auto& file : files_) pinned_bytes += file->is_pinned() ? file->size : 0;
  return pinned_bytes;
}

Task<Status> LogFilePool::extend_file(LogFile& file, uint64_t size) {
  if (size <= file.size) co_return Status();
  Status status = co_await allocate_or_revert(file, size);
  if (absl::IsResourceExhausted(status)) {
    const Semaphore::Permit lock = co_await mutex_.acquire();
    VARVE_CO_RETURN_IF_ERROR(co_await delete_free_files_below(UINT64_MAX));
    // A file system reuses the space only once the deletion is durable.
    VARVE_CO_RETURN_IF_ERROR(co_await file_system_.sync_directory(options_.directory));
    status = co_await allocate_or_revert(file, size);
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  total_bytes_ += size - std::exchange(file.size, size);
  co_return co_await file.file->sync();
}

// A failed allocation can keep the rest of the device.
Task<Status> LogFilePool::allocate_or_revert(LogFile& file, uint64_t size) {
  const Status status = co_await file.file->allocate(size);
  if (absl::IsResourceExhausted(status)) {
    VARVE_CO_RETURN_IF_ERROR(co_await file.file->truncate(file.size));
  }
  co_return status;
}

// Returns the largest one.
LogFile* LogFilePool::find_free_file() const {
  LogFile* largest = nullptr;
  for (const auto& file : files_) {
    if (!file->is_listed && (largest == nullptr || file->size > largest->size)) {
      largest = file.get();
    }
  }
  return largest;
}

uint32_t LogFilePool::find_unused_index() const {
  std::set<uint32_t> used_indexes;
  for (const auto& file : files_) used_indexes.insert(file->contents.file_index);
  uint32_t file_index = 0;
  while (used_indexes.contains(file_index)) ++file_index;
  return file_index;
}

uint64_t LogFilePool::compute_new_file_size() const {
  return align_up(std::min(std::max(get_pinned_bytes(), options_.min_file_size), max_file_size_),
                  log_frame_alignment);
}

Task<Status> LogFilePool::create_file(uint64_t size) {
  const auto file = std::make_shared<LogFile>();
  file->contents.file_index = find_unused_index();
  file->size = size;
  file->creation_number = next_creation_number_++;
  const std::string path = get_log_file_path(options_.directory, file->contents.file_index);
  VARVE_CO_ASSIGN_OR_RETURN(file->file, co_await file_system_.open_file(path, OpenMode::create));
  const Status status = co_await initialize_file(*file);
  // A partly allocated file would keep the rest of the device.
  if (absl::IsResourceExhausted(status)) {
    VARVE_CO_RETURN_IF_ERROR(co_await file_system_.remove_file(path));
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  total_bytes_ += file->size;
  files_.push_back(file);
  co_return Status();
}

Task<Status> LogFilePool::initialize_file(LogFile& file) {
  VARVE_CO_RETURN_IF_ERROR(co_await file.file->allocate(file.size));
  if (mean_frame_size_ < min_unfilled_frame_size)
    VARVE_CO_RETURN_IF_ERROR(co_await fill_with_zeros(file));
  VARVE_CO_RETURN_IF_ERROR(co_await file.file->sync());
  co_return co_await file_system_.sync_directory(options_.directory);
}

Task<Status> LogFilePool::fill_with_zeros(LogFile& file) {
  const Buffer zeros = Buffer::allocate_aligned(std::min(zero_fill_write_size, file.size));
  std::ranges::fill(zeros, std::byte{0});
  for (uint64_t offset = 0; offset < file.size && !is_file_awaited_; offset += zeros.size()) {
    const Buffer data = zeros.slice(0, std::min(zeros.size(), file.size - offset));
    VARVE_CO_RETURN_IF_ERROR(co_await file.file->write(offset, data, Durability::unsynced));
  }
  co_return Status();
}

}  // namespace varve::log
