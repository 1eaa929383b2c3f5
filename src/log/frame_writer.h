#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>

#include "base/metrics.h"
#include "log/log_file_pool.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::log {

// Group-commits the batches of all streams. One frame is in flight at a time, so every frame proves
// that its predecessors are synced. After a failed write or sync nothing is written any more.
// Thread: one event loop.
class FrameWriter {
 public:
  // Called once for each batch, in the order of append_batch, when it is durable or has failed. A
  // full device is kResourceExhausted.
  using CommitHandler = std::function<void(Result<BatchLocation>)>;

  FrameWriter(Runtime& runtime, const LogNodeOptions& options,
              std::vector<std::shared_ptr<LogFile>> files, uint64_t salt, uint64_t start_count,
              CommitHandler handle_commit);

  // Writes the first manifest, in another file than the previous process used last. On a full
  // device it succeeds without one, and is_full holds until a retry has written it.
  Task<Status> start();
  // Copies the pieces of a verified batch. A frame waits for the earliest commit_time of its
  // batches.
  void append_batch(std::span<const ByteSpan> pieces, MonotonicTime commit_time);

  // Replaces the files that existed at the first call with erasure_id, whose stale frames can have
  // any earlier write. Returns how many remain; call it again until their batches are folded.
  Task<Result<size_t>> replace_files(uint64_t erasure_id);

  // True if a writer's batch must be refused. The remaining space is for recoverers' copies.
  bool is_full() const;
  bool is_queue_full() const { return queued_bytes_ >= options_.max_queued_bytes; }
  bool is_stalled() const;
  const Status& get_device_status() const { return device_status_; }
  FramePosition get_synced_position() const { return synced_position_; }
  uint64_t get_file_bytes() const { return pool_.get_total_bytes(); }

 private:
  // Batches are copied into their frame on arrival, while they are in the processor's cache and the
  // device is busy with the previous frame.
  struct QueuedFrame {
    Buffer buffer;
    absl::InlinedVector<ByteSpan, 8> parts;  // Within buffer.
    uint64_t body_size = 0;
    MonotonicTime commit_time = MonotonicTime::max();
    bool accepts_batches = true;
  };

  Task<> run_commit_loop();
  Buffer take_frame_buffer(uint64_t body_size);
  Task<> commit_frame(QueuedFrame& frame);
  bool has_space_for(uint64_t frame_size);
  Task<Status> reserve_space(uint64_t frame_size);
  Task<Status> extend_current_file(uint64_t frame_size);
  Task<Status> switch_file();
  Task<Status> write_frame(LogFrameKind kind, std::span<const ByteSpan> parts, Buffer frame);
  Task<> release_idle_files();
  Task<> run_file_preparer();
  Task<> run_file_deleter();
  // Any error but a lack of space is permanent.
  void record_error(const Status& status);

  Runtime& runtime_;
  const LogNodeOptions options_;
  const uint64_t salt_;
  const CommitHandler handle_commit_;
  LogFilePool pool_;
  LogFile* current_file_ = nullptr;  // Null until the first manifest.
  uint64_t write_offset_ = 0;
  FramePosition synced_position_;
  std::vector<Buffer> spare_buffers_;
  std::deque<QueuedFrame> queue_;
  uint64_t queued_bytes_ = 0;
  Condition is_batch_queued_;
  std::optional<MonotonicTime> commit_start_time_;
  Condition may_lack_free_file_;
  std::map<uint64_t, uint64_t> first_new_file_numbers_;  // By erasure_id.
  bool is_switch_requested_ = false;
  bool lacks_space_for_file_ = false;
  MonotonicTime device_full_until_;
  Status device_status_;
  prometheus::Counter& written_bytes_metric_ =
      get_counter("varve_log_written_bytes_total", "Bytes of frames written by the log node.");
  prometheus::Histogram& commit_latency_metric_ =
      get_latency_histogram("varve_log_commit_seconds", "Duration of the log's group commits.");
  TaskGroup tasks_;
};

}  // namespace varve::log
