#include "log/frame_writer.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "base/streaming_copy.h"

namespace varve::log {
namespace {

// The current file, the prepared one, one that awaits a manifest, and one for recoverers' copies.
constexpr uint64_t reserved_file_count = 4;
constexpr size_t max_spare_buffer_count = 2;
constexpr Duration full_device_retry_interval = 1s;

}  // namespace

FrameWriter::FrameWriter(Runtime& runtime, const LogNodeOptions& options,
                         std::vector<std::shared_ptr<LogFile>> files, uint64_t salt,
                         uint64_t start_count, CommitHandler handle_commit)
    : runtime_(runtime),
      options_(options),
      salt_(salt),
      handle_commit_(std::move(handle_commit)),
      pool_(runtime.get_file_system(), options, std::move(files)),
      synced_position_{.start_count = start_count} {}

Task<Status> FrameWriter::start() {
  const Status status = co_await switch_file();
  if (!status.ok() && !absl::IsResourceExhausted(status)) co_return status;
  tasks_.spawn(run_commit_loop());
  tasks_.spawn(run_file_preparer());
  tasks_.spawn(run_file_deleter());
  co_return Status();
}

void FrameWriter::append_batch(std::span<const ByteSpan> pieces, MonotonicTime commit_time) {
  size_t size = 0;
  for (const ByteSpan piece : pieces) size += piece.size();
  if (queue_.empty() || !queue_.back().accepts_batches ||
      queue_.back().body_size + size > options_.max_frame_size) {
    queue_.push_back({.buffer = take_frame_buffer(size)});
  }
  QueuedFrame& frame = queue_.back();
  std::byte* position = frame.buffer.data() + sizeof(LogFrameHeader) + frame.body_size;
  frame.parts.emplace_back(position, size);
  for (const ByteSpan piece : pieces) position = copy_bytes_for_device(piece, position);
  frame.body_size += size;
  frame.commit_time = std::min(frame.commit_time, commit_time);
  queued_bytes_ += size;
  is_batch_queued_.notify_all();
}

Buffer FrameWriter::take_frame_buffer(uint64_t body_size) {
  if (spare_buffers_.empty() || body_size > options_.max_frame_size) {
    return Buffer::allocate_aligned(
        get_log_frame_size(std::max(body_size, options_.max_frame_size)));
  }
  Buffer buffer = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
  return buffer;
}

Task<Result<size_t>> FrameWriter::replace_files(uint64_t erasure_id) {
  const auto [entry, is_new] = first_new_file_numbers_.try_emplace(erasure_id);
  if (is_new) entry->second = pool_.stop_recycling_present_files();
  if (pool_.has_releasable_old_file(current_file_)) {
    is_switch_requested_ = true;
    is_batch_queued_.notify_all();
  }
  may_lack_free_file_.notify_all();
  return pool_.delete_old_files(entry->second);
}

bool FrameWriter::is_full() const {
  if (current_file_ == nullptr) return true;
  if (is_queue_full() || runtime_.get_monotonic_time() < device_full_until_) return true;
  if (lacks_space_for_file_ && write_offset_ >= current_file_->size / 2 &&
      pool_.find_unpinned_file(current_file_) == nullptr) {
    return true;
  }
  const uint64_t limit_bytes =
      options_.capacity_bytes - reserved_file_count * pool_.get_max_file_size();
  return pool_.get_total_bytes() + queued_bytes_ >= limit_bytes &&
         pool_.get_pinned_bytes() + queued_bytes_ >= limit_bytes;
}

bool FrameWriter::is_stalled() const {
  if (!commit_start_time_) return false;
  const Duration transfer_time =
      Duration(1s) * queue_.front().body_size / options_.min_device_bytes_per_second;
  return runtime_.get_monotonic_time() - *commit_start_time_ >
         options_.device_stall_timeout + transfer_time;
}

Task<> FrameWriter::run_commit_loop() {
  while (true) {
    if (std::exchange(is_switch_requested_, false) && device_status_.ok())
      record_error(co_await switch_file());
    const Duration idle_timeout =
        current_file_ == nullptr ? full_device_retry_interval : options_.idle_timeout;
    if (queue_.empty() && !co_await is_batch_queued_.wait_for(idle_timeout)) {
      co_await release_idle_files();
      continue;
    }
    if (queue_.empty()) continue;
    while (runtime_.get_monotonic_time() < queue_.front().commit_time && queue_.size() == 1) {
      co_await is_batch_queued_.wait_until(queue_.front().commit_time);
    }
    co_await runtime_.wait_for_end_of_iteration();
    commit_start_time_ = runtime_.get_monotonic_time();
    co_await commit_frame(queue_.front());
    queue_.pop_front();
    commit_latency_metric_.Observe((runtime_.get_monotonic_time() - *commit_start_time_) / 1.0s);
    commit_start_time_.reset();
  }
}

Task<> FrameWriter::commit_frame(QueuedFrame& frame) {
  frame.accepts_batches = false;
  const uint64_t frame_size = get_log_frame_size(frame.body_size);
  Status status = device_status_;
  if (status.ok() && !has_space_for(frame_size)) status = co_await reserve_space(frame_size);
  uint64_t batch_offset = write_offset_ + sizeof(LogFrameHeader);
  if (status.ok()) {
    status =
        co_await write_frame(LogFrameKind::batches, frame.parts, frame.buffer.slice(0, frame_size));
  }
  if (status.ok()) ++current_file_->contents.batch_frame_count;
  record_error(status);
  for (const ByteSpan batch : frame.parts) {
    if (status.ok()) {
      handle_commit_(BatchLocation{current_file_->shared_from_this(), batch_offset});
    } else {
      handle_commit_(status);
    }
    batch_offset += batch.size();
  }
  queued_bytes_ -= frame.body_size;
  if (spare_buffers_.size() < max_spare_buffer_count &&
      frame.body_size <= options_.max_frame_size) {
    spare_buffers_.push_back(std::move(frame.buffer));
  }
}

bool FrameWriter::has_space_for(uint64_t frame_size) {
  return current_file_ != nullptr && write_offset_ + frame_size <= current_file_->size &&
         !(current_file_->contents.batch_frame_count > 0 &&
           runtime_.should_inject_fault("log.switch_file_early"));
}

Task<Status> FrameWriter::reserve_space(uint64_t frame_size) {
  if (current_file_ == nullptr || current_file_->contents.batch_frame_count > 0) {
    VARVE_CO_RETURN_IF_ERROR(co_await switch_file());
  }
  const Status status = co_await extend_current_file(frame_size);
  if (!absl::IsResourceExhausted(status) || !pool_.has_releasable_file()) co_return status;
  // Only a new manifest frees the files whose batches have been folded since the last one.
  VARVE_CO_RETURN_IF_ERROR(co_await switch_file());
  co_return co_await extend_current_file(frame_size);
}

Task<Status> FrameWriter::extend_current_file(uint64_t frame_size) {
  if (write_offset_ + frame_size <= current_file_->size) co_return Status();
  const Status status = co_await pool_.extend_file(*current_file_, write_offset_ + frame_size);
  // The extension may have deleted the prepared file.
  may_lack_free_file_.notify_all();
  co_return status;
}

Task<Status> FrameWriter::switch_file() {
  if (current_file_ != nullptr)
    pool_.set_mean_frame_size(write_offset_ / (1 + current_file_->contents.batch_frame_count));
  VARVE_CO_ASSIGN_OR_RETURN(LogFile* const file, co_await pool_.take_free_file(current_file_));
  const std::vector<LogManifestEntry> manifest = pool_.create_manifest();
  const ByteSpan body = std::as_bytes(std::span(manifest));
  file->contents.batch_frame_count = 0;
  const Buffer frame = Buffer::allocate_aligned(get_log_frame_size(body.size()));
  VARVE_CO_RETURN_IF_ERROR(co_await pool_.extend_file(*file, frame.size()));
  current_file_ = file;
  write_offset_ = 0;
  VARVE_CO_RETURN_IF_ERROR(co_await write_frame(LogFrameKind::manifest, {&body, 1}, frame));
  file->contents.first_position = synced_position_;
  pool_.release_unlisted_files(manifest, *file);
  may_lack_free_file_.notify_all();
  co_return Status();
}

Task<Status> FrameWriter::write_frame(LogFrameKind kind, std::span<const ByteSpan> parts,
                                      Buffer frame) {
  const FramePosition position{synced_position_.start_count, synced_position_.frame_number + 1};
  encode_log_frame({.kind = kind, .salt = salt_, .position = position}, parts, frame.get_span());
  // Without the sync, a power loss takes acknowledged batches from all their holders at once.
  const Durability durability =
      is_rule_enforced("log.sync_before_acknowledging") ? Durability::synced : Durability::unsynced;
  const Status status = co_await current_file_->file->write(write_offset_, frame, durability);
  // The space was allocated, so even kResourceExhausted leaves the frame in an unknown state.
  if (!status.ok()) co_return make_error(StatusCode::kInternal, "log write failed: {}", status);
  synced_position_ = position;
  write_offset_ += frame.size();
  written_bytes_metric_.Increment(static_cast<double>(frame.size()));
  co_return Status();
}

Task<> FrameWriter::release_idle_files() {
  spare_buffers_.clear();
  if (device_status_.ok() && (current_file_ == nullptr || pool_.has_releasable_file())) {
    record_error(co_await switch_file());
  }
  if (device_status_.ok()) record_error(co_await pool_.delete_surplus_files());
}

Task<> FrameWriter::run_file_preparer() {
  while (device_status_.ok()) {
    const Status status = co_await pool_.prepare_free_file();
    lacks_space_for_file_ = status.code() == StatusCode::kResourceExhausted;
    if (lacks_space_for_file_) {
      co_await may_lack_free_file_.wait_for(full_device_retry_interval);
    } else {
      record_error(status);
      co_await may_lack_free_file_.wait();
    }
  }
}

Task<> FrameWriter::run_file_deleter() {
  while (device_status_.ok()) {
    record_error(co_await pool_.delete_unused_files());
    co_await sleep_for(options_.idle_timeout);
  }
}

void FrameWriter::record_error(const Status& status) {
  if (status.code() == StatusCode::kResourceExhausted) {
    device_full_until_ = runtime_.get_monotonic_time() + full_device_retry_interval;
  } else if (!status.ok() && device_status_.ok()) {
    spdlog::error("log device failed: directory={} error={}", options_.directory, status);
    device_status_ = status;
  }
}

}  // namespace varve::log
