// The methods of ObjectFetcher that fetch many objects without any state per object.

#include "base/slices.h"
#include "store/client/object_fetcher.h"
#include "store/object_encoding.h"

namespace varve::store {

Task<std::vector<Buffer>> ObjectFetcher::try_fetch_in_bulk(std::vector<Hash> hashes) {
  if (!placement_.get_table()->groups.empty()) co_return std::vector<Buffer>(hashes.size());
  // A remote block costs half as much again as a local one, whatever the loads are.
  ++slice_number_;
  get_rank(context_.node_id);
  node_queues_[context_.node_id].rank.load = 0;
  std::map<NodeId, std::vector<size_t>> indexes_by_owner;
  Fetch new_fetch;
  for (size_t index = 0; index < hashes.size(); ++index) {
    new_fetch.hash = hashes[index];
    if (!new_fetch.hash.is_zero()) indexes_by_owner[select_owner(new_fetch)].push_back(index);
  }
  indexes_by_owner.erase(NodeId{});

  const auto bulk = std::make_shared<BulkFetch>();
  bulk->contents.resize(hashes.size());
  bulk->hashes = std::move(hashes);
  for (auto& [id, indexes] : indexes_by_owner) {
    for (const std::span<size_t> batch : split_into_slices(std::span(indexes), max_get_count)) {
      tasks_.spawn(ask_in_bulk(id, bulk, std::vector(batch.begin(), batch.end())));
    }
  }
  while (bulk->awaited_count > 0) co_await bulk->is_done.wait();
  co_return std::exchange(bulk->contents, {});
}

Task<> ObjectFetcher::ask_in_bulk(NodeId id, std::shared_ptr<BulkFetch> bulk,
                                  std::vector<size_t> indexes) {
  bool is_awaited = true;
  const auto stop_awaiting = [&] {
    if (std::exchange(is_awaited, false) && --bulk->awaited_count == 0) bulk->is_done.notify_all();
  };
  ++bulk->awaited_count;
  std::vector<Hash> hashes(indexes.size());
  std::ranges::transform(indexes, hashes.begin(),
                         [&](size_t index) { return bulk->hashes[index]; });
  StorePeers::Request request{.node_id = id, .handle_hedge_timeout = stop_awaiting};
  node_queues_[id].load += indexes.size();
  const auto records = co_await peers_.get(std::move(request), std::move(hashes));
  node_queues_[id].load -= indexes.size();
  if (!records.ok()) co_return stop_awaiting();

  count_fetched_objects(records->size());
  co_await yield_if_due(Priority::client);
  if (bulk->awaited_count == 0) co_return;
  std::vector<Result<Buffer>> contents = decode_objects(*records);
  size_t position = 0;
  for (const size_t index : indexes) {
    if (position == records->size() || (*records)[position].hash != bulk->hashes[index]) continue;
    bulk->contents[index] = std::move(contents[position++]).value_or(Buffer());
  }
  stop_awaiting();
}

}  // namespace varve::store
