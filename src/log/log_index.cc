#include "log/log_index.h"

#include "base/safety_rule.h"
#include "log/stream_record.h"

namespace varve::log {
namespace {

constexpr size_t dropped_batches_per_iteration = 512;
constexpr size_t prefix_space_size = 16 * kibibyte;

}  // namespace

StoredBatch IndexedStream::create_stored_batch(ByteSpan batch) {
  const auto header = ByteReader(batch).read<BatchHeader>();
  const ByteSpan prefix = batch.first(header.get_prefix_size());
  if (prefix.size() > prefix_space_size / 8)
    return {.prefix = Buffer::copy_from(prefix), .batch_size = header.get_batch_size()};
  if (prefix.size() > prefix_space.size()) prefix_space = Buffer::allocate(prefix_space_size);
  copy_bytes(prefix, prefix_space.data());
  StoredBatch stored{.prefix = prefix_space.slice(0, prefix.size()),
                     .batch_size = header.get_batch_size()};
  prefix_space = prefix_space.slice(prefix.size());
  return stored;
}

LogIndex::LogIndex(meta::NodeContext context, Duration maintenance_interval)
    : context_(context),
      response_timeout_(maintenance_interval),
      // The previous process may have renewed a lease just before this one started.
      forgotten_renewal_time_(context.runtime.get_monotonic_time()) {
  tasks_.spawn(drop_folded_batches());
}

std::shared_ptr<IndexedStream> LogIndex::get_stream(StreamId id) {
  std::shared_ptr<IndexedStream>& stream = streams_[id];
  if (stream == nullptr) {
    stream = std::make_shared<IndexedStream>();
    stream->renewal_time = forgotten_renewal_time_;
    // Otherwise a writer that was paused until after the deletion of its stream gets a quorum.
    stream->is_sealed =
        forgotten_sealed_streams_.contains(id) && is_rule_enforced("log.seals_outlive_streams");
  }
  return stream;
}

void LogIndex::insert_batch(IndexedStream& stream, StoredBatch batch) {
  const BatchHeader header = batch.get_header();
  stream.acknowledged_through = std::max(stream.acknowledged_through, header.acknowledged_through);
  if (header.batch_number <= stream.folded_through) return;
  if (!stream.batches.empty() && header.batch_number <= stream.batches.rbegin()->first) {
    // A delayed fragment can follow the copy to which the writer has fallen back.
    if (header.is_fragment() && stream.has_whole_batch(header.batch_number) &&
        is_rule_enforced("log.fragment_replaces_no_copy")) {
      return;
    }
    erase_batch(stream, header.batch_number);
  }
  index_bytes_ += batch.prefix.size();
  batch_bytes_ += batch.batch_size;
  stream.batches.emplace_hint(stream.batches.end(), header.batch_number, std::move(batch));
}

void LogIndex::erase_batch(IndexedStream& stream, BatchNumber batch_number) {
  const auto batch = stream.batches.find(batch_number);
  if (batch != stream.batches.end()) erase_batch(stream, batch);
}

void LogIndex::erase_batch(IndexedStream& stream,
                           absl::btree_map<BatchNumber, StoredBatch>::iterator batch) {
  index_bytes_ -= batch->second.prefix.size();
  batch_bytes_ -= batch->second.batch_size;
  stream.batches.erase(batch);
}

void LogIndex::advance_fold_point(IndexedStream& stream, BatchNumber folded_through) {
  if (folded_through <= stream.folded_through) return;
  stream.folded_through = folded_through;
  has_folded_batches_ = true;
  is_fold_point_advanced_.notify_all();
}

Task<> LogIndex::refresh_unresponsive_streams() {
  forget_empty_streams();
  return refresh_streams(std::bind_front(&LogIndex::is_unresponsive, this));
}

Task<> LogIndex::refresh_all_streams() {
  co_await refresh_streams([](const IndexedStream& /*stream*/) { return true; });
  while (has_folded_batches_) co_await context_.runtime.wait_for_next_iteration();
}

Task<> LogIndex::refresh_streams(std::function<bool(const IndexedStream&)> predicate) {
  std::vector<std::vector<StreamId>> groups;
  for (const auto& [id, stream] : streams_) {
    if (stream->is_deleted || !predicate(*stream)) continue;
    if (groups.empty() || groups.back().size() == meta::max_transaction_operation_count - 1) {
      groups.emplace_back();
    }
    groups.back().push_back(id);
  }
  for (std::vector<StreamId>& ids : groups) co_await refresh_stream_group(std::move(ids));
}

Task<> LogIndex::refresh_stream_group(std::vector<StreamId> ids) {
  std::vector<std::string> keys;
  keys.reserve(ids.size());
  for (const StreamId id : ids) keys.push_back(get_stream_key(id));
  Result<std::vector<meta::KeyValue>> entries = co_await context_.meta.get_many(keys);
  // A stale fold point is merely lower, but a stale read can precede the creation of the stream.
  if (entries.ok() && !std::ranges::all_of(*entries, &meta::KeyValue::exists) &&
      is_rule_enforced("log.confirm_deletion")) {
    entries = co_await context_.meta.get_current(keys);
  }
  if (!entries.ok()) co_return;
  for (size_t index = 0; index < ids.size(); ++index) {
    const auto record = meta::parse_versioned<StreamRecord>((*entries)[index]);
    if (!record.ok()) continue;
    const std::shared_ptr<IndexedStream> stream = get_stream(ids[index]);
    if (!record->exists()) stream->is_sealed = stream->is_deleted = true;
    advance_fold_point(*stream,
                       BatchNumber{record->exists() ? record->value.folded_through() : UINT64_MAX});
  }
}

Task<> LogIndex::drop_folded_batches() {
  while (true) {
    while (!has_folded_batches_) co_await is_fold_point_advanced_.wait();
    size_t remaining_count = dropped_batches_per_iteration;
    for (const auto& [id, stream] : streams_) {
      while (remaining_count > 0 && !stream->batches.empty() &&
             stream->batches.begin()->first <= stream->folded_through) {
        erase_batch(*stream, stream->batches.begin());
        --remaining_count;
      }
    }
    has_folded_batches_ = remaining_count == 0;
    if (has_folded_batches_) co_await context_.runtime.wait_for_next_iteration();
  }
}

bool LogIndex::is_unresponsive(const IndexedStream& stream) const {
  return context_.runtime.get_monotonic_time() - stream.renewal_time >= response_timeout_;
}

void LogIndex::forget_empty_streams() {
  absl::erase_if(streams_, [this](const auto& element) {
    const auto& [id, stream] = element;
    if (stream.use_count() > 1 || !stream->batches.empty() || !is_unresponsive(*stream))
      return false;
    if (stream->is_sealed) forgotten_sealed_streams_.insert(id);
    forgotten_renewal_time_ = std::max(forgotten_renewal_time_, stream->renewal_time);
    return true;
  });
}

}  // namespace varve::log
