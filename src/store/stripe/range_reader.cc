#include "store/stripe/range_reader.h"

#include "base/metrics.h"
#include "base/slices.h"
#include "store/stripe/erasure_code.h"

namespace varve::store {

namespace {

enum class RequestState : uint8_t { unsent, pending, late, received, failed };

}  // namespace

struct RangeReader::Read {
  size_t count_requests(RequestState state) const { return std::ranges::count(states, state); }

  FragmentRange range;
  std::array<RequestState, max_stripe_width> states{};  // By FragmentIndex.
  FragmentMap received_ranges;
  Condition has_changed;
};

Task<Result<Buffer>> RangeReader::run_read(FragmentRange range, bool may_ask_holder) {
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  VARVE_CO_ASSIGN_OR_RETURN(const StripeGroup* group, table->find_group(range.fragment_id));
  const FragmentIndex index = range.fragment_id.index;
  const auto read = std::make_shared<Read>();
  read->range = range;
  if (!may_ask_holder) read->states[index] = RequestState::failed;
  FragmentMap& sources = read->received_ranges;
  while (!sources.contains(index) && sources.size() < group->code.data_count) {
    request_fragments(read, *group);
    // If the stripe seems to be gone, another locator is more promising than a late holder.
    if (read->count_requests(RequestState::pending) == 0 &&
        read->count_requests(RequestState::late) + sources.size() < group->code.data_count) {
      co_return make_error(StatusCode::kUnavailable, "too few members have fragment_key={}",
                           format_hash(encode_fragment_key(range.fragment_id)));
    }
    co_await read->has_changed.wait();
  }
  if (sources.contains(index)) co_return sources[index];
  static prometheus::Counter& decoded_bytes = get_counter(
      "varve_store_decoded_bytes_total", "Bytes that reads decoded from other fragments.");
  decoded_bytes.Increment(range.size);
  sources.erase(std::next(sources.begin(), group->code.data_count), sources.end());
  co_return compute_fragment(group->code, sources, index);
}

// Starts requests until those that are not late suffice. Unresponsive members come last.
void RangeReader::request_fragments(const std::shared_ptr<Read>& read, const StripeGroup& group) {
  const FragmentIndex target_index = read->range.fragment_id.index;
  const size_t width = group.code.get_width();
  for (size_t step = 0; step < 2 * width; ++step) {
    if (read->states[target_index] == RequestState::pending && step < width) return;
    if (read->count_requests(RequestState::pending) + read->received_ranges.size() >=
        group.code.data_count) {
      return;
    }
    const FragmentIndex index = (target_index + step) % width;
    if (read->states[index] != RequestState::unsent) continue;
    if (step < width && !peers_.is_readable(group.members[index])) continue;
    read->states[index] = RequestState::pending;
    if (queues_.empty()) tasks_.spawn(send_queued_ranges());
    queues_[group.members[index]].push_back({read, index});
  }
}

Task<> RangeReader::send_queued_ranges() {
  co_await runtime_.wait_for_end_of_iteration();
  for (auto& [id, queue] : std::exchange(queues_, {})) {
    for (const std::span<QueuedRange> batch : split_into_slices(std::span(queue), max_get_count)) {
      tasks_.spawn(
          send_batch(id, {std::move_iterator(batch.begin()), std::move_iterator(batch.end())}));
    }
  }
}

Task<> RangeReader::send_batch(NodeId id, std::vector<QueuedRange> batch) {
  const auto set_state = [](const QueuedRange& queued, RequestState state) {
    queued.read->states[queued.index] = state;
    queued.read->has_changed.notify_all();
  };
  std::vector<RecordRange> ranges;
  ranges.reserve(batch.size());
  for (const auto& [read, index] : batch) {
    const auto& [fragment_id, offset, size] = read->range;
    ranges.push_back({encode_fragment_key({fragment_id.stripe_id, index}), offset, size});
  }
  StorePeers::Request request{.node_id = id, .priority = priority_, .handle_hedge_timeout = [&] {
                                for (const auto& queued : batch)
                                  set_state(queued, RequestState::late);
                              }};
  BufferChain payload{encode_array(ranges)};
  const auto records = co_await peers_.read(std::move(request), read_ranges_method,
                                            std::move(payload), batch.size());
  for (size_t index = 0; index < batch.size(); ++index) {
    const bool is_received =
        records.ok() && records->size() == batch.size() && !(*records)[index].bytes.empty();
    if (is_received)
      batch[index].read->received_ranges[batch[index].index] = (*records)[index].bytes;
    set_state(batch[index], is_received ? RequestState::received : RequestState::failed);
  }
}

}  // namespace varve::store
