#include "log/log_scan.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/safety_rule.h"
#include "runtime/read_failure.h"

namespace varve::log {
namespace {

class LogScanner {
 public:
  LogScanner(FileSystem& file_system, std::string directory, uint64_t salt)
      : file_system_(file_system), directory_(std::move(directory)), salt_(salt) {}

  Task<Result<ScannedLog>> scan_directory() {
    VARVE_CO_RETURN_IF_ERROR(co_await file_system_.create_directories(directory_));
    VARVE_CO_RETURN_IF_ERROR(co_await file_system_.sync_directory(directory_));
    VARVE_CO_ASSIGN_OR_RETURN(const auto names, co_await file_system_.list_directory(directory_));
    for (const std::string& name : names) {
      uint32_t file_index = 0;
      if (name.starts_with(log_file_prefix) &&
          absl::SimpleAtoi(name.substr(log_file_prefix.size()), &file_index)) {
        VARVE_CO_RETURN_IF_ERROR(co_await open_file(file_index));
      }
    }
    std::map<uint32_t, LogManifestEntry> listed_files;
    for (const LogManifestEntry& entry : newest_manifest_.manifest) {
      listed_files[entry.file_index] = entry;
    }
    for (const std::shared_ptr<LogFile>& file : log_.files) {
      if (const auto listed = listed_files.extract(file->contents.file_index)) {
        co_await scan_listed_file(*file, listed.mapped());
      } else {
        co_await scan_unlisted_file(*file);
      }
    }
    VARVE_CO_RETURN_IF_ERROR(device_status_);
    if (!listed_files.empty()) log_.has_damage = true;
    // A frame is written only after its predecessor is synced, so a gap is not a torn write.
    // Without this rule, a node that lost an acknowledged frame would falsely report its absence.
    if (has_gap_after_manifest() && is_rule_enforced("log.later_frame_proves_damage")) {
      log_.has_damage = true;
    }
    co_return std::move(log_);
  }

 private:
  Task<Status> open_file(uint32_t file_index) {
    const auto file = std::make_shared<LogFile>();
    const std::string path = get_log_file_path(directory_, file_index);
    file->contents.file_index = file_index;
    VARVE_CO_ASSIGN_OR_RETURN(file->file,
                              co_await file_system_.open_file(path, OpenMode::existing));
    // A killed process may have left a write that is readable but not durable.
    VARVE_CO_RETURN_IF_ERROR(co_await file->file->sync());
    VARVE_CO_ASSIGN_OR_RETURN(file->size, co_await file->file->get_size());
    log_.files.push_back(file);

    const auto header = parse_log_frame_header(co_await read_prefix(*file, log_frame_alignment));
    if (!header) co_return Status();
    if (header->version != log_frame_format_version || header->salt != salt_) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "path={} has version={} (expected {}) or belongs to another node", path,
                           header->version, log_frame_format_version);
    }
    std::vector<LogFrame> frames = parse_log_frames(
        co_await read_prefix(*file, get_log_frame_size(header->body_size)), salt_, {});
    if (frames.empty() || frames.front().header.kind != LogFrameKind::manifest) co_return Status();
    file->contents.first_position = frames.front().header.position;
    if (file->contents.first_position > newest_manifest_.header.position) {
      newest_manifest_ = std::move(frames.front());
    }
    co_return Status();
  }

  Task<Buffer> read_prefix(LogFile& file, uint64_t size) {
    return read_range(*file.file, 0, std::min(size, max_log_file_size));
  }

  // A lost block reads as zeros, so that it costs only its own frame.
  Task<Buffer> read_range(File& file, uint64_t offset, uint64_t size) {
    if (!device_status_.ok()) co_return Buffer();
    Result<Buffer> bytes = co_await file.read(offset, size);
    if (bytes.ok()) co_return *std::move(bytes);
    if (size > log_frame_alignment) {
      const uint64_t first_size = align_up(size / 2, log_frame_alignment);
      const Buffer first_half = co_await read_range(file, offset, first_size);
      const Buffer second_half = co_await read_range(file, offset + first_size, size - first_size);
      co_return concatenate_buffers({first_half, second_half});
    }
    bytes = co_await reread_range(file, offset, size,
                                  [this] { return check_log_device(file_system_, directory_); });
    if (absl::IsDataLoss(bytes.status())) {
      log_.has_damage = true;
      co_return Buffer::allocate_zeroed(size);
    }
    device_status_.Update(bytes.status());
    co_return std::move(bytes).value_or(Buffer());
  }

  Task<> scan_listed_file(LogFile& file, LogManifestEntry expected) {
    co_await index_batches(file, expected.first_position);
    file.is_listed = true;
    if (file.contents.batch_frame_count < expected.batch_frame_count) log_.has_damage = true;
  }

  // The file is the newest, or it is free, or its manifest is torn or damaged.
  Task<> scan_unlisted_file(LogFile& file) {
    const FramePosition own_position = file.contents.first_position;
    const FramePosition manifest_position = newest_manifest_.header.position;
    if (own_position != FramePosition{} && own_position < manifest_position) co_return;
    const std::vector<FramePosition> positions = co_await index_batches(file, manifest_position);
    file.is_listed = !positions.empty();
    tail_positions_.insert(positions.begin(), positions.end());
  }

  Task<std::vector<FramePosition>> index_batches(LogFile& file, FramePosition min_position) {
    const Buffer bytes = co_await read_prefix(file, file.size);
    file.contents.first_position = min_position;
    std::vector<FramePosition> positions;
    for (const LogFrame& frame : parse_log_frames(bytes, salt_, min_position)) {
      positions.push_back(frame.header.position);
      log_.newest_position = std::max(log_.newest_position, frame.header.position);
      if (frame.header.kind == LogFrameKind::batches) ++file.contents.batch_frame_count;
      for (const BatchExtent& batch : frame.batches) {
        const Buffer prefix = bytes.slice(batch.offset, batch.header.get_prefix_size());
        log_.batches.push_back({.prefix = Buffer::copy_from(prefix),
                                .location = {file.shared_from_this(), batch.offset},
                                .batch_size = batch.header.get_batch_size()});
      }
    }
    co_return positions;
  }

  bool has_gap_after_manifest() const {
    FramePosition expected_position = newest_manifest_.header.position;
    for (const FramePosition position : tail_positions_) {
      if (position != expected_position) return true;
      ++expected_position.frame_number;
    }
    return false;
  }

  FileSystem& file_system_;
  const std::string directory_;
  const uint64_t salt_;
  ScannedLog log_;
  Status device_status_;  // The first read that failed with the whole device.
  LogFrame newest_manifest_;
  std::set<FramePosition> tail_positions_;  // Of the frames from the newest manifest on.
};

}  // namespace

Task<Result<ScannedLog>> scan_log_directory(FileSystem& file_system, std::string directory,
                                            uint64_t salt) {
  LogScanner scanner(file_system, std::move(directory), salt);
  co_return co_await scanner.scan_directory();
}

Task<Status> check_log_device(FileSystem& file_system, std::string directory) {
  const Result<std::vector<std::string>> names = co_await file_system.list_directory(directory);
  Status status = names.ok() ? absl::NotFoundError("it has no log file") : names.status();
  constexpr int max_checked_file_count = 8;
  int checked_count = 0;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (!name.starts_with(log_file_prefix)) continue;
    status = co_await check_file_readable(file_system, fmt::format("{}/{}", directory, name));
    if (status.ok() || ++checked_count == max_checked_file_count) break;
  }
  if (status.ok()) co_return status;
  co_return make_error(StatusCode::kUnavailable, "directory={} is unreadable: {}", directory,
                       status);
}

}  // namespace varve::log
