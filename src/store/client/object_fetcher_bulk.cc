// The methods of ObjectFetcher that fetch many objects without any state per object.

#include "base/slices.h"
#include "store/client/object_fetcher.h"
#include "store/object_encoding.h"

namespace varve::store {

Task<std::vector<Buffer>> ObjectFetcher::try_fetch_in_bulk(std::vector<Hash> hashes) {
  const auto bulk = std::make_shared<BulkFetch>();
  bulk->contents.resize(hashes.size());
  bulk->hashes = std::move(hashes);
  std::vector<size_t> missing_indexes;
  for (size_t index = 0; index < bulk->hashes.size(); ++index) {
    if (!bulk->hashes[index].is_zero()) missing_indexes.push_back(index);
  }
  if (!placement_.get_table()->groups.empty()) {
    ++slice_number_;
    for (const auto run : split_into_slices(std::span(missing_indexes), max_neighbor_count)) {
      tasks_.spawn(ask_in_bulk(std::nullopt, bulk, std::vector(run.begin(), run.end())));
    }
    while (bulk->awaited_count > 0) co_await bulk->is_done.wait();
    std::erase_if(missing_indexes, [&](size_t index) { return !bulk->contents[index].empty(); });
  }

  // A remote block costs half as much again as a local one, whatever the loads are.
  ++slice_number_;
  get_rank(context_.node_id);
  node_queues_[context_.node_id].rank.load = 0;
  std::map<NodeId, std::vector<size_t>> indexes_by_owner;
  Fetch new_fetch;
  for (const size_t index : missing_indexes) {
    new_fetch.hash = bulk->hashes[index];
    indexes_by_owner[select_owner(new_fetch)].push_back(index);
  }
  indexes_by_owner.erase(NodeId{});
  for (auto& [id, indexes] : indexes_by_owner) {
    for (const std::span<size_t> batch : split_into_slices(std::span(indexes), max_get_count)) {
      tasks_.spawn(ask_in_bulk(id, bulk, std::vector(batch.begin(), batch.end())));
    }
  }
  while (bulk->awaited_count > 0) co_await bulk->is_done.wait();
  co_return std::exchange(bulk->contents, {});
}

// Without owner_id, it asks the holders of consecutive fragments.
Task<> ObjectFetcher::ask_in_bulk(std::optional<NodeId> owner_id, std::shared_ptr<BulkFetch> bulk,
                                  std::vector<size_t> indexes) {
  bool is_awaited = true;
  const auto stop_awaiting = [&] {
    if (std::exchange(is_awaited, false) && --bulk->awaited_count == 0) bulk->is_done.notify_all();
  };
  ++bulk->awaited_count;
  for (bool is_first = true; is_awaited; is_first = false) {
    std::vector<Hash> hashes(indexes.size());
    std::ranges::transform(indexes, hashes.begin(),
                           [&](size_t index) { return bulk->hashes[index]; });
    std::vector<EncodedObject> records;
    if (owner_id) {
      StorePeers::Request request{.node_id = *owner_id, .handle_hedge_timeout = stop_awaiting};
      node_queues_[*owner_id].load += indexes.size();
      auto response = co_await peers_.get(std::move(request), std::move(hashes));
      node_queues_[*owner_id].load -= indexes.size();
      if (response.ok()) records = *std::move(response);
      std::erase_if(records,
                    [](const EncodedObject& record) { return record.bytes.empty(); });  // Locators.
    } else {
      records = co_await get_neighbors(std::move(hashes), stop_awaiting);
    }

    count_fetched_objects(records.size());
    co_await yield_if_due(Priority::client);
    if (bulk->awaited_count == 0) co_return;
    std::vector<Result<Buffer>> contents = decode_objects(records);
    size_t position = 0;
    ptrdiff_t skipped_count = 0;
    for (const size_t index : std::exchange(indexes, {})) {
      if (position < records.size() && records[position].hash == bulk->hashes[index]) {
        bulk->contents[index] = std::move(contents[position++]).value_or(Buffer());
        skipped_count = std::ssize(indexes);
      } else {
        indexes.push_back(index);
      }
    }
    // The block after the last one found is likely to begin the next fragment.
    std::ranges::rotate(indexes, indexes.begin() + skipped_count);
    if (owner_id || !is_run_worthwhile(indexes.size(), position, is_first)) break;
  }
  stop_awaiting();
}

}  // namespace varve::store
