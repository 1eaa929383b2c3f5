// The methods of LocalStore that add or mark records.

#include <algorithm>

#include "base/safety_rule.h"
#include "store/engine/local_store_components.h"
#include "store/object_encoding.h"

namespace varve::store {

namespace {

Status validate_object(const EncodedObject& object) {
  if (object.hash.is_zero() || object.size > max_object_size || object.bytes.size() > object.size) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid object: hash={} size={} stored_size={}", format_hash(object.hash),
                      object.size, object.bytes.size());
  }
  if (object.checksum != compute_object_checksum(object)) {
    return make_error(StatusCode::kInvalidArgument, "hash={} has a wrong checksum={:#x}",
                      format_hash(object.hash), object.checksum);
  }
  return {};
}

}  // namespace

Task<Status> LocalStore::Components::put_slice(std::span<EncodedObject> objects,
                                               ObjectClass object_class, Priority priority,
                                               bool is_used, CommitSet& commits) {
  co_await writer.wait_for_capacity(priority);
  const Status index_status = co_await index_writer.wait_for_capacity();
  std::vector<Hash> hashes;
  hashes.reserve(objects.size());
  uint32_t min_locator_time = UINT32_MAX;
  uint64_t total_bytes = 0;
  for (const EncodedObject& object : objects) {
    hashes.push_back(object.hash);
    total_bytes += get_packed_size(object.bytes.size());
    min_locator_time =
        std::min(min_locator_time, object.bytes.empty() ? get_locator_time(object.hash) : 0);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await space.prepare_put(object_class, priority, total_bytes));
  VARVE_CO_ASSIGN_OR_RETURN(const auto locations,
                            co_await index_reader.find(hashes, min_locator_time));
  uint64_t new_bytes = 0;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (!locations[index]) new_bytes += get_packed_size(objects[index].bytes.size());
  }
  if (new_bytes > 0) {
    VARVE_CO_RETURN_IF_ERROR(index_status);
    VARVE_CO_RETURN_IF_ERROR(space.admit_put(object_class, priority, new_bytes));
  }
  for (size_t index = 0; index < objects.size(); ++index) {
    // The checksum brings the bytes into the first-level cache, from which append copies them.
    VARVE_CO_RETURN_IF_ERROR(validate_object(objects[index]));
    if (!locations[index]) {
      if (is_used) unused_keys.remove_key(hashes[index]);
      writer.append(objects[index], priority, commits);
    } else if (is_used) {
      acknowledge_duplicate({hashes[index], *locations[index]});
    }
  }
  co_return Status();
}

void LocalStore::Components::acknowledge_duplicate(const IndexEntry& entry) {
  put_marks.mark(entry.location);
  if (is_rule_enforced("store.probe_makes_key_used")) unused_keys.remove_key(entry.hash);
}

Task<Status> LocalStore::put(std::vector<EncodedObject> objects, ObjectClass object_class,
                             GcEpoch epoch, Priority priority) {
  observe_epoch(epoch);
  for (DropCandidates& candidates : components_->drop_candidates) {
    for (const EncodedObject& object : objects) candidates.keys.erase(object.hash);
  }
  CommitSet commits;
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_slice(objects, [&](auto slice, size_t /*first*/) {
    return components_->put_slice(slice, object_class, priority, /*is_used=*/true, commits);
  }));
  // The connection can now receive into the same buffer again, which is still in the cache.
  objects.clear();
  VARVE_CO_RETURN_IF_ERROR(co_await components_->put_marks.wait_until_durable());
  co_return co_await commits.wait_until_durable();
}

Task<Status> LocalStore::put_unused(EncodedObject object, ObjectClass object_class, GcEpoch epoch,
                                    Priority priority) {
  observe_epoch(epoch);
  if (!components_->writer.is_queued(object.hash)) {
    const UnusedKeys::WatchId watch_id = components_->unused_keys.begin_watch(object.hash);
    const Result<std::vector<bool>> is_present = co_await contains(std::vector(1, object.hash));
    components_->unused_keys.end_watch(object.hash, watch_id,
                                       is_present.ok() && !is_present->front());
  }
  CommitSet commits;
  VARVE_CO_RETURN_IF_ERROR(get_device_status());
  VARVE_CO_RETURN_IF_ERROR(co_await components_->put_slice(std::span(&object, 1), object_class,
                                                           priority, /*is_used=*/false, commits));
  co_return co_await commits.wait_until_durable();
}

Task<Result<std::vector<bool>>> LocalStore::probe(std::vector<Hash> hashes, GcEpoch epoch) {
  observe_epoch(epoch);
  for (DropCandidates& candidates : components_->drop_candidates) {
    for (const Hash& hash : hashes) candidates.keys.erase(hash);
  }
  std::vector<bool> is_present;
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_slice(hashes, [&](auto slice, size_t /*first*/) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(const auto locations,
                                  co_await components_->index_reader.find(slice));
        for (size_t index = 0; index < slice.size(); ++index) {
          if (locations[index]) {
            components_->acknowledge_duplicate({slice[index], *locations[index]});
          }
          // A queued object is not durable yet, and the sender omits the bytes of a present one.
          is_present.push_back(locations[index] || (!is_rule_enforced("store.probe_only_synced") &&
                                                    components_->writer.is_queued(slice[index])));
        }
        co_return Status();
      }));
  VARVE_CO_RETURN_IF_ERROR(co_await components_->put_marks.wait_until_durable());
  co_return is_present;
}

Task<Result<std::vector<bool>>> LocalStore::find_used(std::vector<Hash> hashes, GcEpoch epoch) {
  observe_epoch(epoch);
  const auto is_marked =
      std::ranges::all_of(hashes, is_fragment_key) ? &PutMarks::has_mark : &PutMarks::is_marked;
  auto is_used = co_await components_->test_locations(
      hashes, std::bind_front(is_marked, &components_->put_marks));
  for (size_t index = 0; is_used.ok() && index < hashes.size(); ++index) {
    if (components_->unused_keys.contains(hashes[index])) (*is_used)[index] = false;
  }
  if (get_epoch() == epoch) co_return is_used;
  co_return make_error(StatusCode::kAborted, "epoch={} was ended by epoch={}", epoch, get_epoch());
}

}  // namespace varve::store
