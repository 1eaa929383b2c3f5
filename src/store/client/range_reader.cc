#include "store/client/range_reader.h"

#include <absl/container/inlined_vector.h>

#include "base/metrics.h"
#include "store/protocol/erasure_code.h"

namespace varve::store {

namespace {

// How long a read waits for late members once another has lacked its fragment. The stripe has
// probably been compacted, and those members may be paused until the request times out.
constexpr Duration incomplete_stripe_timeout = 250ms;

Status create_missing_fragment_error(const FragmentId& id) {
  return make_error(StatusCode::kUnavailable, "too few members have fragment_key={}",
                    format_hash(encode_fragment_key(id)));
}

}  // namespace

struct RangeReader::Read {
  size_t count_requests(RequestState state) const { return std::ranges::count(states, state); }

  FragmentRange range;
  const StripeGroup* group = nullptr;                   // Null once the read has its result.
  std::array<RequestState, max_stripe_width> states{};  // By FragmentIndex.
  FragmentMap sources;                                  // The same range of other fragments.
};

struct RangeReader::Call {
  void finish_read(size_t read_index, Result<Buffer> result) {
    reads[read_index] = {};
    results[read_index] = std::move(result);
    if (--unfinished_count == 0) has_changed.notify_all();
  }

  void abandon_incomplete_stripes() {
    for (size_t index = 0; index < reads.size(); ++index) {
      const Read& read = reads[index];
      if (read.count_requests(RequestState::absent) > 0 &&
          read.count_requests(RequestState::pending) == 0) {
        finish_read(index, create_missing_fragment_error(read.range.fragment_id));
      }
    }
  }

  std::shared_ptr<const PartitionTable> table;
  Mode mode = Mode::decode_if_absent;
  absl::InlinedVector<Read, 1> reads;
  Results results;
  size_t unfinished_count = 0;
  bool has_absent_fragment = false;
  Condition has_changed;
};

Task<Result<Buffer>> RangeReader::read_range(FragmentRange range) {
  co_return std::move((co_await read_ranges(std::span(&range, 1))).front());
}

Task<Result<Buffer>> RangeReader::decode_range(FragmentRange range) {
  co_return std::move((co_await read_ranges(std::span(&range, 1), Mode::skip_holder)).front());
}

Task<RangeReader::Results> RangeReader::read_ranges(std::span<const FragmentRange> ranges,
                                                    Mode mode) {
  const auto call = std::make_shared<Call>();
  call->table = placement_.get_table();
  call->mode = mode;
  call->reads.resize(ranges.size());
  call->results.resize(ranges.size(), Buffer());
  call->unfinished_count = ranges.size();
  for (size_t index = 0; index < ranges.size(); ++index) {
    const Result<const StripeGroup*> group = call->table->find_group(ranges[index].fragment_id);
    if (!group.ok()) {
      call->finish_read(index, group.status());
      continue;
    }
    Read& read = call->reads[index];
    read.range = ranges[index];
    read.group = *group;
    if (mode == Mode::skip_holder) read.states[read.range.fragment_id.index] = RequestState::failed;
    advance_read(call, index);
  }
  while (call->unfinished_count > 0) {
    if (!call->has_absent_fragment || mode == Mode::skip_holder) {
      co_await call->has_changed.wait();
    } else if (!co_await call->has_changed.wait_for(incomplete_stripe_timeout)) {
      call->abandon_incomplete_stripes();
    }
  }
  co_return std::move(call->results);
}

void RangeReader::advance_read(const std::shared_ptr<Call>& call, size_t read_index) {
  const Read& read = call->reads[read_index];
  const StripeCode code = read.group->code;
  if (read.sources.size() == code.data_count) {
    static prometheus::Counter& decoded_bytes = get_counter(
        "varve_store_decoded_bytes_total", "Bytes that reads decoded from other fragments.");
    decoded_bytes.Increment(read.range.size);
    return call->finish_read(read_index,
                             compute_fragment(code, read.sources, read.range.fragment_id.index));
  }
  request_fragments(call, read_index);
  // If the stripe seems to be gone, another locator is more promising than a late holder.
  if (read.count_requests(RequestState::pending) == 0 &&
      read.count_requests(RequestState::late) + read.sources.size() < code.data_count) {
    call->finish_read(read_index, create_missing_fragment_error(read.range.fragment_id));
  }
}

// Queues requests until those that are not late suffice. Unresponsive members come last.
void RangeReader::request_fragments(const std::shared_ptr<Call>& call, size_t read_index) {
  Read& read = call->reads[read_index];
  const StripeGroup& group = *read.group;
  const FragmentIndex target_index = read.range.fragment_id.index;
  const size_t width = group.code.get_width();
  for (size_t step = 0; step < 2 * width; ++step) {
    if (read.states[target_index] == RequestState::pending && step < width) return;
    if (read.count_requests(RequestState::pending) + read.sources.size() >= group.code.data_count) {
      return;
    }
    const FragmentIndex index = (target_index + step) % width;
    if (read.states[index] != RequestState::unsent) continue;
    if (step < width && !peers_.is_readable(group.members[index])) continue;
    read.states[index] = RequestState::pending;
    if (queue_.empty()) tasks_.spawn(send_queued_ranges());
    const Hash key = encode_fragment_key({read.range.fragment_id.stripe_id, index});
    queue_.push_back(
        {group.members[index], {key, read.range.offset, read.range.size}, call, read_index, index});
  }
}

// A large range has a request of its own, so that it delays no other.
Task<> RangeReader::send_queued_ranges() {
  co_await runtime_.wait_for_end_of_iteration();
  std::vector<QueuedRange> queue = std::exchange(queue_, {});
  pending_count_ += queue.size();
  peers_.defer_responses(pending_count_, queue.size(), queue.front().node_id);
  if (queue.size() == 1) co_return co_await send_batch(std::move(queue));
  std::map<NodeId, std::vector<QueuedRange>> batches;
  for (QueuedRange& queued : queue) {
    std::vector<QueuedRange> own_batch;
    auto& batch = queued.range.size >= min_large_read_size ? own_batch : batches[queued.node_id];
    batch.push_back(std::move(queued));
    if (!own_batch.empty() || batch.size() == max_get_count) {
      tasks_.spawn(send_batch(std::exchange(batch, {})));
    }
  }
  for (auto& [id, batch] : batches) {
    if (!batch.empty()) tasks_.spawn(send_batch(std::move(batch)));
  }
}

Task<> RangeReader::send_batch(std::vector<QueuedRange> batch) {
  std::vector<RecordRange> ranges(batch.size());
  std::ranges::transform(batch, ranges.begin(), &QueuedRange::range);
  StorePeers::Request request{.node_id = batch.front().node_id, .priority = priority_};
  request.handle_hedge_timeout = [&] {
    for (const QueuedRange& queued : batch) update_request(queued, RequestState::late, {});
  };
  auto records = co_await peers_.read_ranges(std::move(request), std::move(ranges));
  pending_count_ -= batch.size();
  const bool is_valid = records.ok() && records->size() == batch.size();
  for (size_t index = 0; index < batch.size(); ++index) {
    if (!is_valid) {
      update_request(batch[index], RequestState::failed, {});
      continue;
    }
    Buffer& bytes = (*records)[index].bytes;
    const RequestState state = bytes.empty() ? RequestState::absent : RequestState::received;
    update_request(batch[index], state, std::move(bytes));
  }
}

void RangeReader::update_request(const QueuedRange& queued, RequestState state, Buffer bytes) {
  Read& read = queued.call->reads[queued.read_index];
  if (read.group == nullptr) return;
  read.states[queued.fragment_index] = state;
  if (state == RequestState::absent && queued.call->mode == Mode::trust_absence &&
      queued.fragment_index == read.range.fragment_id.index) {
    return queued.call->finish_read(queued.read_index,
                                    absl::UnavailableError("the holder lacks the fragment"));
  }
  if (state == RequestState::absent && !std::exchange(queued.call->has_absent_fragment, true))
    queued.call->has_changed.notify_all();
  if (state == RequestState::received) {
    if (queued.fragment_index == read.range.fragment_id.index) {
      return queued.call->finish_read(queued.read_index, std::move(bytes));
    }
    read.sources[queued.fragment_index] = std::move(bytes);
  }
  advance_read(queued.call, queued.read_index);
}

}  // namespace varve::store
