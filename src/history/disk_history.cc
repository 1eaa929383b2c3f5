#include "history/disk_history.h"

#include "history/chunk_pages.h"
#include "history/expiry.h"
#include "history/history_index.h"
#include "history/history_queries.h"
#include "history/initial_head.h"
#include "history/layer_writer.h"
#include "history/overlay.h"

namespace varve::history {

namespace {

constexpr int intervals_per_retention = 16;

// Returns between three quarters of limit and limit, so that disks which were created together do
// not flush together. Precondition: interval has a chunk.
uint64_t apply_jitter(uint64_t limit, const Interval& interval) {
  return limit - interval.chunks.front().hash.get_word(0) % (limit / 4 + 1);
}

bool is_overlay_full(const DiskHead& head, const HistoryOptions& options) {
  const Interval& interval = head.open_interval;
  if (interval.chunks.empty()) return false;
  return head.open_update_count >= apply_jitter(options.max_overlay_update_count, interval) ||
         interval.chunks.size() >= apply_jitter(options.max_overlay_chunk_count, interval);
}

bool is_flush_due(const DiskHead& head, const HistoryOptions& options, meta::ClusterTime now,
                  Duration retention) {
  const Interval& interval = head.open_interval;
  if (interval.chunks.empty()) return false;
  const Duration max_age(apply_jitter(retention.count() / intervals_per_retention, interval));
  return is_overlay_full(head, options) || now.uptime - head.open_uptime > max_age;
}

Status validate_entry(const HistoryEntry& entry, SequenceNumber previous, uint64_t size_bytes) {
  const auto reject = [&](std::string_view problem) {
    return make_error(StatusCode::kInvalidArgument,
                      "entry with sequence={} operation={} offset={} length={} hash_count={}, "
                      "after sequence={} with size_bytes={}, {}",
                      entry.sequence, entry.operation, entry.offset, entry.length,
                      entry.block_hashes.size(), previous, size_bytes, problem);
  };
  if (entry.sequence != get_next(previous)) return reject("is not consecutive");
  const bool sets_size =
      entry.operation == Operation::restore || entry.operation == Operation::resize;
  const uint64_t end_offset = sets_size ? max_disk_size : size_bytes;
  if (entry.offset > end_offset || entry.length > end_offset - entry.offset) {
    return reject("is out of range");
  }
  if (entry.operation == Operation::write && entry.length > max_payload_size) {
    return reject("exceeds max_payload_size");
  }
  if (entry.operation == Operation::resize && entry.length < size_bytes) {
    return reject("shrinks the disk");
  }
  if (entry.operation == Operation::restore && entry.restored_checkpoint == nullptr) {
    return reject("has no checkpoint");
  }
  if (entry.block_hashes.size() !=
      get_block_hash_count(entry.operation, entry.offset, entry.length)) {
    return reject("has the wrong number of hashes");
  }
  return {};
}

// Computes one HistoryUpdate from a copy of the previous state.
// Invariant: between steps, update_.stack is open_interval's checkpoint plus its chunks.
class UpdateBuilder {
 public:
  UpdateBuilder(HistoryContext& context, HistoryOptions options, HistoryUpdate previous,
                HistoryChange change, store::ObjectWriter& writer)
      : context_(context),
        options_(options),
        writer_(writer),
        change_(std::move(change)),
        update_(std::move(previous)) {}

  Task<Result<HistoryUpdate>> build() {
    co_await yield_if_due(Priority::fold);
    if (change_.merge) {
      install_merge(*change_.merge, update_.stack.layers);
      head_.open_interval.checkpoint.layers = update_.stack.layers;
    }
    for (std::span<const HistoryEntry> remaining = change_.entries;;) {
      if (should_close_interval()) {
        VARVE_CO_RETURN_IF_ERROR(co_await close_interval());
      }
      if (remaining.empty()) break;
      VARVE_CO_ASSIGN_OR_RETURN(const size_t entry_count, co_await append_chunk(remaining));
      remaining = remaining.subspan(entry_count);
    }
    head_.attachments = std::move(change_.attachments);
    head_.retention_schedule.raise_retention(head_.last_sequence, change_.retention.duration);
    if (!closed_intervals_.empty() || is_expiry_due(head_, change_.now, change_.retention)) {
      VARVE_CO_RETURN_IF_ERROR(
          co_await update_history_index(context_, head_, std::move(closed_intervals_), change_.now,
                                        change_.retention.hold_timestamp, writer_));
    }
    update_.head_hash = writer_.add_object(head_.encode());
    co_return std::move(update_);
  }

 private:
  bool should_close_interval() const {
    if (!change_.defers_checkpoint) {
      return is_flush_due(head_, options_, change_.now, change_.retention.duration);
    }
    return is_overlay_full(head_, options_) ||
           has_open_interval_expired(head_, change_.now, change_.retention);
  }

  // Encodes a non-empty prefix of entries, which ends at the first restore, and returns its length.
  Result<size_t> encode_entries(std::span<const HistoryEntry> entries, ChunkEncoder& encoder) {
    size_t count = 0;
    for (const HistoryEntry& entry : entries) {
      VARVE_RETURN_IF_ERROR(
          validate_entry(entry, encoder.get_position().sequence, head_.size_bytes));
      encoder.add_entry(entry);
      ++count;
      head_.open_update_count += std::max<size_t>(entry.block_hashes.size(), 1);
      if (entry.operation == Operation::resize) head_.size_bytes = entry.length;
      // An entry without hashes takes few bytes, but as much time as one with a hash.
      const size_t weight = std::max(encoder.size(), count * sizeof(Hash));
      if (entry.operation == Operation::restore || weight >= context_.get_geometry().chunk_bytes ||
          head_.open_update_count >= options_.max_overlay_update_count) {
        break;
      }
    }
    return count;
  }

  Task<Result<size_t>> append_chunk(std::span<const HistoryEntry> entries) {
    ChunkEncoder encoder(head_.get_last_position());
    VARVE_CO_ASSIGN_OR_RETURN(const size_t count, encode_entries(entries, encoder));
    co_await yield_if_due(Priority::fold);
    if (auto ranges = write_chunk_pages(context_, entries.first(count),
                                        options_.min_hashes_per_chunk_page, writer_);
        !ranges.empty()) {
      encoder = ChunkEncoder(head_.get_last_position(), std::move(ranges));
      for (const HistoryEntry& entry : entries.first(count)) encoder.add_entry(entry);
    }
    head_.record_floors(entries.first(count));
    head_.set_last_position(encoder.get_position());
    Interval& interval = head_.open_interval;
    interval.last_uptime = std::max(interval.last_uptime, change_.now.uptime);
    if (interval.chunks.empty()) head_.open_uptime = change_.now.uptime;
    interval.chunks.push_back(
        {writer_.add_object(encoder.to_buffer()), head_.last_sequence, head_.last_timestamp});
    VARVE_CO_RETURN_IF_ERROR(co_await apply_entries(context_, entries.first(count), update_.stack));
    head_.size_bytes = update_.stack.size_bytes;
    if (entries[count - 1].operation == Operation::restore) {
      VARVE_CO_RETURN_IF_ERROR(co_await close_interval());
    }
    VARVE_CO_RETURN_IF_ERROR(co_await writer_.flush_if_full());
    co_return count;
  }

  // The new checkpoint takes its block hashes only from the previous one, from the chunks between
  // them, or from a restore entry. Garbage collection relies on that.
  Task<Status> close_interval() {
    Interval next;
    next.start = head_.get_last_position();
    next.last_uptime = head_.open_interval.last_uptime;
    VARVE_CO_ASSIGN_OR_RETURN(
        next.checkpoint,
        co_await flush_overlay(context_, std::move(update_.stack), writer_, HintMode::locate));
    update_.stack = MapStack::from_checkpoint(next.checkpoint);
    closed_intervals_.push_back(std::exchange(head_.open_interval, std::move(next)));
    head_.open_update_count = 0;
    co_return Status();
  }

  HistoryContext& context_;
  HistoryOptions options_;
  store::ObjectWriter& writer_;
  HistoryChange change_;
  HistoryUpdate update_;
  DiskHead& head_ = update_.head;
  std::vector<Interval> closed_intervals_;
};

Task<Status> share_layers(HistoryContext& context, std::vector<LayerReference>& layers,
                          DiskId image_id, store::ObjectWriter& writer) {
  if (layers.size() > max_image_layer_count) {
    VARVE_CO_RETURN_IF_ERROR(co_await writer.flush());  // The newest layer may still be queued.
    MergePlan plan{.inputs = {layers.begin(), layers.end() - (max_image_layer_count - 1)}};
    VARVE_CO_ASSIGN_OR_RETURN(const MergeResult merge,
                              co_await merge_layers(context, std::move(plan), writer));
    install_merge(merge, layers);
  }
  for (LayerReference& layer : layers) layer.image_id = image_id;
  co_return Status();
}

}  // namespace

DiskHistory::DiskHistory(HistoryContext& context, HistoryUpdate state, HistoryOptions options)
    : context_(context), options_(options), block_map_(context, {}) {
  apply_update(std::move(state));
}

Task<Result<std::unique_ptr<DiskHistory>>> DiskHistory::open(HistoryContext& context,
                                                             Hash head_hash,
                                                             HistoryOptions options) {
  HistoryUpdate state{.head_hash = head_hash};
  VARVE_CO_ASSIGN_OR_RETURN(state.head, co_await load_disk_head(context, head_hash));
  VARVE_CO_ASSIGN_OR_RETURN(state.stack,
                            co_await load_stack_at(context, state.head, state.head.last_sequence));
  co_return std::make_unique<DiskHistory>(context, std::move(state), options);
}

Task<Result<HistoryUpdate>> DiskHistory::prepare_update(HistoryChange change,
                                                        store::ObjectWriter& writer) const {
  UpdateBuilder builder(context_, options_, {head_hash_, head_, block_map_.get_stack()},
                        std::move(change), writer);
  co_return co_await builder.build();
}

void DiskHistory::apply_update(HistoryUpdate update) {
  head_hash_ = update.head_hash;
  head_ = std::move(update.head);
  block_map_.set_stack(std::move(update.stack));
}

bool DiskHistory::is_maintenance_due(meta::ClusterTime now, RetentionPolicy retention) const {
  if (head_.oldest_sequence == head_.last_sequence) return false;
  return is_flush_due(head_, options_, now, retention.duration) ||
         is_expiry_due(head_, now, retention) ||
         retention.duration > head_.retention_schedule.get_retention(head_.last_sequence);
}

bool DiskHistory::has_expired_history(meta::ClusterTime now, RetentionPolicy retention) const {
  return has_expired_interval(head_, now, retention);
}

std::optional<MergePlan> DiskHistory::plan_merge(const ImagePredicate& is_image_live) const {
  // A new clone has no history either, but its source holds the same layers.
  const bool has_history =
      head_.oldest_sequence != head_.last_sequence || head_.last_sequence == SequenceNumber{};
  return choose_merge(block_map_.get_stack().layers, has_history, is_image_live);
}

Task<Result<Hash>> create_disk_head(HistoryContext& context, Checkpoint checkpoint,
                                    meta::ClusterTime now, store::ObjectWriter& writer,
                                    DiskId image_id, SequenceNumber first_sequence) {
  if (checkpoint.size_bytes > max_disk_size) {
    co_return make_error(StatusCode::kInvalidArgument, "size_bytes={} exceeds max_disk_size={}",
                         checkpoint.size_bytes, max_disk_size);
  }
  if (image_id != DiskId{}) {
    VARVE_CO_RETURN_IF_ERROR(co_await share_layers(context, checkpoint.layers, image_id, writer));
  }
  const HistoryPosition start{first_sequence, now.wall_time, {}};
  co_return writer.add_object(make_initial_head(std::move(checkpoint), start).encode());
}

}  // namespace varve::history
