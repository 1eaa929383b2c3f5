#include "gc/filter_exchange.h"

#include <spdlog/spdlog.h>

#include "gc/gc_protocol.h"
#include "runtime/combinators.h"

namespace varve::gc {

namespace {

// A peer has failed once it is max_peer_lag behind a rate of one page per max_mean_page_duration.
// With a timeout per page, a slow peer could delay a sweep by that for each of 100,000 pages.
constexpr Duration max_peer_lag = 1s;
constexpr Duration max_mean_page_duration = 25ms;
constexpr size_t max_concurrent_read_count = 32;

}  // namespace

Task<Result<GcFilterPage>> read_filter_page(store::SavedMarks& marks, GcFilterRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto subscription,
                            marks.get_complete_subscription(GcEpoch{request.epoch()}));
  struct FilterPart {
    store::PartitionIndex partition;
    uint64_t filter_offset, page_offset, size;
  };
  std::vector<FilterPart> parts;
  GcFilterPage page;
  page.set_salt(subscription->get_salt());
  const uint64_t max_page_size = std::min(request.page_size(), max_filter_page_size);
  uint64_t offset = request.offset(), page_size = 0;
  for (const uint32_t partition : request.partitions()) {
    const uint64_t block_count =
        partition < store::partition_count ? subscription->block_counts[partition] : 0;
    page.add_block_counts(block_count);
    const uint64_t filter_size = block_count * sizeof(store::BloomFilter::Block);
    const uint64_t size =
        std::min(subtract_saturating(filter_size, offset), max_page_size - page_size);
    if (size > 0) parts.push_back({partition, offset, page_size, size});
    page_size += size;
    offset = subtract_saturating(offset, filter_size);
  }
  page.mutable_data()->resize(page_size);
  const MutableByteSpan data = std::as_writable_bytes(std::span(*page.mutable_data()));
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(parts.size(), max_concurrent_read_count, [&](size_t index) {
        const FilterPart& part = parts[index];
        return marks.read_filter(subscription, part.partition, part.filter_offset,
                                 data.subspan(part.page_offset, part.size));
      }));
  co_return page;
}

Task<store::PeerFilters> FilterFetcher::fetch_peer_filters(store::PartitionSet partitions) {
  std::map<NodeId, store::PartitionSet> partitions_by_peer;
  const auto has_failed = [this](NodeId id) { return failed_ids_.contains(id); };
  for (const store::PartitionIndex partition : to_partition_list(partitions)) {
    const store::PartitionEntry& entry = table_->entries[partition];
    // A majority needs the filters of both other owners.
    if (!entry.has_owner(context_.node_id) || std::ranges::any_of(entry.owners, has_failed))
      continue;
    for (const NodeId id : entry.owners) {
      if (id != context_.node_id && id != NodeId{}) partitions_by_peer[id].set(partition);
    }
  }
  store::PeerFilters peer_filters(store::partition_count);
  const auto add_filters = [&](NodeId id) -> Task<> {
    Result<store::MarkFilters> filters = co_await fetch_node_filters(id, partitions_by_peer.at(id));
    if (!filters.ok()) {
      spdlog::info("gc sweep lacks the mark filters of node_id={}: error={}", id, filters.status());
      failed_ids_.insert(id);
      co_return;
    }
    for (size_t partition = 0; partition < filters->size(); ++partition) {
      if (auto& filter = (*filters)[partition])
        peer_filters[partition].push_back(std::move(*filter));
    }
  };
  TaskGroup requests;
  for (const auto& [id, peer_partitions] : partitions_by_peer) requests.spawn(add_filters(id));
  co_await requests.wait_until_empty();
  co_return peer_filters;
}

Task<Result<store::MarkFilters>> FilterFetcher::fetch_node_filters(NodeId id,
                                                                   store::PartitionSet partitions) {
  const meta::NodeRecord* node = context_.membership.find_node(id);
  if (node == nullptr) co_return absl::NotFoundError("the node is not a member");
  const std::string address = node->store_address();
  GcFilterRequest request;
  request.set_epoch(get_value(epoch_));
  request.set_page_size(page_size_);
  *request.mutable_partitions() = to_partition_list(partitions);
  const auto fetch_page = [&]() -> Task<Result<GcFilterPage>> {
    Duration& lag = lags_[id];
    const MonotonicTime send_time = context_.runtime.get_monotonic_time();
    Result<GcFilterPage> response = co_await context_.rpc.call_with_message<GcFilterPage>(
        address, read_filters_method, request,
        std::max(max_peer_lag - lag, max_mean_page_duration));
    const Duration latency = context_.runtime.get_monotonic_time() - send_time;
    lag = std::max(lag + latency - max_mean_page_duration, Duration());
    co_return response;
  };
  VARVE_CO_ASSIGN_OR_RETURN(GcFilterPage page, co_await fetch_page());
  if (page.block_counts_size() != request.partitions_size()) {
    co_return absl::InternalError("block_counts and partitions differ in size");
  }
  std::vector<uint64_t> block_counts(store::partition_count);
  for (int index = 0; index < request.partitions_size(); ++index) {
    block_counts[request.partitions(index)] = page.block_counts(index);
  }
  const uint64_t salt = page.salt();
  store::MarkFilters filters = co_await store::allocate_filters(std::move(block_counts), salt);
  ByteSpan source = to_bytes(page.data());
  for (std::optional<store::MarkFilter>& filter : filters) {
    if (!filter) continue;
    for (MutableByteSpan destination = filter->get_bytes(); !destination.empty();) {
      if (source.empty()) {
        request.set_offset(request.offset() + page.data().size());
        VARVE_CO_ASSIGN_OR_RETURN(page, co_await fetch_page());
        source = to_bytes(page.data());
        // A filter with pages of two processes would lack marks.
        if (page.salt() != salt || source.empty()) {
          co_return make_error(StatusCode::kAborted, "the filters were replaced at offset={}",
                               request.offset());
        }
      }
      const size_t size = std::min(source.size(), destination.size());
      copy_bytes(source.first(size), destination.data());
      source = source.subspan(size);
      destination = destination.subspan(size);
    }
  }
  co_return filters;
}

}  // namespace varve::gc
