// The methods of LocalStore that drop named records.

#include "base/safety_rule.h"
#include "store/engine/local_store_components.h"

namespace varve::store {

namespace {
// Larger drops are freed without the cleanup_delay, since new copies of their survivors exist.
constexpr uint64_t stored_bytes_per_dropped_byte = 100;
}  // namespace

Task<Status> LocalStore::Components::drop_objects(std::vector<Hash> hashes, GcEpoch epoch,
                                                  DropFilter filter) {
  co_return co_await for_each_slice(
      hashes, [&](auto slice, size_t /*first*/) { return drop_slice(slice, epoch, filter); });
}

Task<Status> LocalStore::Components::drop_slice(std::span<const Hash> hashes, GcEpoch epoch,
                                                const DropFilter& filter) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto copies, co_await index_reader.find_all_copies(hashes));
  // The other holders marked the objects only for epoch, and a newer cycle may count on this copy.
  if (table.get_epoch() != epoch && is_rule_enforced("store.drop_checks_epoch")) {
    co_return make_error(StatusCode::kAborted, "epoch={} was ended by epoch={}", epoch,
                         table.get_epoch());
  }
  if (filter.is_allowed && !filter.is_allowed())
    co_return absl::AbortedError("is_allowed returned false");
  // The copies that are older than a kept one are kept too.
  std::optional<size_t> kept_hash_index;
  for (const auto& [hash_index, entry] : copies) {
    if (filter.is_kept && filter.is_kept(entry)) kept_hash_index = hash_index;
    if (hash_index == kept_hash_index) continue;
    table.mark_deleted(entry.location);
    compactor.add_dropped_record(entry);
    is_cleanup_due = true;
    dropped_bytes += entry.location.stored_size;
  }
  if (dropped_bytes > std::max(table.get_file_bytes() / stored_bytes_per_dropped_byte, mebibyte)) {
    is_cleanup_requested = true;
    has_cleanup_request.notify_all();
  }
  co_return Status();
}

Task<Status> LocalStore::drop(std::vector<Hash> hashes, GcEpoch epoch,
                              std::function<bool()> is_allowed) {
  observe_epoch(epoch);
  DropFilter filter{.is_allowed = std::move(is_allowed)};
  co_return co_await components_->drop_objects(std::move(hashes), epoch, std::move(filter));
}

Task<Status> LocalStore::drop_unused(std::vector<Hash> hashes, GcEpoch epoch) {
  observe_epoch(epoch);
  DropFilter filter{.is_kept = [this](const IndexEntry& entry) {
    return components_->put_marks.is_marked(entry.location) &&
           is_rule_enforced("stripe.used_locator_is_kept");
  }};
  co_return co_await components_->drop_objects(std::move(hashes), epoch, std::move(filter));
}

void LocalStore::track_candidates(DropCandidates& candidates) {
  components_->drop_candidates.push_back(candidates);
}

Task<Status> LocalStore::drop_candidates(std::vector<Hash> hashes,
                                         const DropCandidates& candidates) {
  const auto is_kept = [&candidates](const IndexEntry& entry) {
    return !candidates.keys.contains(entry.hash);
  };
  return components_->drop_objects(std::move(hashes), get_epoch(), {.is_kept = is_kept});
}

Task<Status> LocalStore::save_deletion_marks() {
  // Only a closed pack has a saved state, and recovery does not verify every hash.
  VARVE_CO_RETURN_IF_ERROR(
      ignore_full_device(co_await components_->compactor.close_pack_with_garbage()));
  co_return co_await components_->table.save();
}

}  // namespace varve::store
