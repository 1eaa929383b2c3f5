#include "store/stripe/locator_scrubber.h"

namespace varve::store {

Task<Status> LocatorScrubber::scrub_locators() {
  if (placement_.get_table()->groups.empty()) co_return Status();
  KeysByFragment batch;
  size_t key_count = 0;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    co_await yield_if_due(Priority::scrub);
    VARVE_CO_ASSIGN_OR_RETURN(const HashPage page, co_await store_.list_locators(*cursor));
    cursor = page.next_cursor;
    for (const Hash& key : page.hashes) {
      batch[decode_locator_key(key).fragment_id].push_back(key);
      if (++key_count % max_list_length != 0) continue;
      VARVE_CO_RETURN_IF_ERROR(co_await scrub_batch(std::exchange(batch, {})));
    }
  }
  co_return co_await scrub_batch(std::move(batch));
}

Task<Status> LocatorScrubber::scrub_batch(KeysByFragment locator_keys) {
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  const absl::flat_hash_set<NodeId> writable_ids = peers_.list_writable_nodes();
  FragmentClient::KeysByNode fragment_keys;
  for (const auto& [id, keys] : locator_keys) {
    const Result<const StripeGroup*> group = table->find_group(id);
    if (!group.ok() || !writable_ids.contains((*group)->members[id.index])) continue;
    fragment_keys[(*group)->members[id.index]].push_back(encode_fragment_key(id));
  }
  const FragmentClient::Request request{.priority = Priority::scrub};
  const auto responses = co_await fragments_.send_keys(request, find_copies_method, fragment_keys);
  for (const auto& [node_id, response] : responses) {
    if (!response.ok()) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const auto copies, parse_array<FoundCopy>(*response));
    std::set<Hash> missing_keys(fragment_keys[node_id].begin(), fragment_keys[node_id].end());
    for (const FoundCopy& copy : copies) missing_keys.erase(copy.key);
    for (const Hash& key : missing_keys) {
      const FragmentId id = decode_fragment_key(key);
      const auto inventory = co_await fragments_.locate_fragment(request, *table, id);
      if (!absl::IsNotFound(inventory.status())) continue;
      VARVE_CO_RETURN_IF_ERROR(
          co_await store_.drop(std::move(locator_keys[id]), store_.get_epoch()));
    }
  }
  co_return Status();
}

}  // namespace varve::store
