// The methods of LocalStore that find, list, read and verify records.

#include <algorithm>

#include "base/slices.h"
#include "store/engine/local_store_components.h"

namespace varve::store {

Task<Status> LocalStore::Components::get_slice(std::span<const Hash> hashes,
                                               std::span<std::optional<EncodedObject>> objects,
                                               Verification verification, Priority priority) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto locations, co_await index_reader.find(hashes));
  std::vector<IndexEntry> entries;
  entries.reserve(hashes.size());
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (locations[index]) entries.push_back({hashes[index], *locations[index]});
  }
  VARVE_CO_ASSIGN_OR_RETURN(auto found_objects,
                            co_await reader.read_objects(entries, verification, priority));
  auto next_object = found_objects.begin();
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (!locations[index]) continue;
    objects[index] = std::move(*next_object++);
    if (objects[index]) continue;
    // The copy was damaged, or compaction has moved it. Another one may exist.
    VARVE_CO_RETURN_IF_ERROR(co_await get_slice(hashes.subspan(index, 1), objects.subspan(index, 1),
                                                verification, priority));
  }
  co_return Status();
}

Task<Result<std::vector<bool>>> LocalStore::Components::test_locations(
    std::vector<Hash> hashes, std::function<bool(const Location&)> predicate) {
  std::vector<bool> results;
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_slice(hashes, [&](auto slice, size_t /*first*/) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(const auto locations, co_await index_reader.find(slice));
        for (const auto& location : locations) results.push_back(location && predicate(*location));
        co_return Status();
      }));
  co_return results;
}

Task<Status> LocalStore::Components::scrub_pack(PackId pack_id, uint64_t bytes_per_second) {
  VARVE_CO_ASSIGN_OR_RETURN(const bool has_file, co_await reader.reopen_pack(pack_id));
  // The writer would go on appending to the unlinked file.
  if (const PackState* pack = table.find_pack(pack_id); !has_file && pack && pack->is_open) {
    VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await writer.rotate_pack()));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await reader.read_live_entries(pack_id));
  for (std::span<const IndexEntry> rest = entries; !rest.empty();) {
    const MonotonicTime start_time = Scheduler::get_current().get_monotonic_time();
    const std::span<const IndexEntry> batch = take_entry_batch(rest, options.max_io_size);
    VARVE_CO_RETURN_IF_ERROR(
        (co_await reader.read_objects(batch, Verification::hash, Priority::scrub)).status());
    co_await limit_rate(start_time, sum_record_sizes(batch), bytes_per_second);
  }
  co_return Status();
}

Task<Result<std::vector<bool>>> LocalStore::contains(std::vector<Hash> hashes) {
  return components_->test_locations(std::move(hashes), [](const Location&) { return true; });
}

Task<Result<std::vector<std::optional<EncodedObject>>>> LocalStore::get(std::vector<Hash> hashes,
                                                                        Verification verification,
                                                                        Priority priority) {
  std::vector<std::optional<EncodedObject>> objects(hashes.size());
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_slice(hashes, [&](auto slice, size_t first) {
    return components_->get_slice(slice, std::span(objects).subspan(first, slice.size()),
                                  verification, priority);
  }));
  co_return objects;
}

Task<Result<std::vector<std::vector<Hash>>>> LocalStore::group_by_location(std::vector<Hash> hashes,
                                                                           uint64_t max_bytes) {
  // A list per pack keeps each sort short.
  std::map<PackId, std::vector<IndexEntry>> entries_by_pack;
  for (const auto slice : split_into_slices(std::span(hashes), slice_object_count)) {
    co_await yield_if_due(Priority::repair);
    VARVE_CO_ASSIGN_OR_RETURN(const auto locations, co_await components_->index_reader.find(slice));
    for (size_t index = 0; index < slice.size(); ++index) {
      const Location location = locations[index].value_or(Location());
      entries_by_pack[location.pack_id].push_back({slice[index], location});
    }
  }
  std::vector<IndexEntry> entries;
  entries.reserve(hashes.size());
  for (auto& [pack_id, pack_entries] : entries_by_pack) {
    co_await yield_if_due(Priority::repair);
    std::ranges::sort(pack_entries, {}, [](const auto& entry) { return entry.location.ordinal; });
    entries.insert(entries.end(), pack_entries.begin(), pack_entries.end());
  }
  std::vector<std::vector<Hash>> batches;
  for (std::span<const IndexEntry> rest = entries; !rest.empty();) {
    std::ranges::transform(take_entry_batch(rest, max_bytes),
                           std::back_inserter(batches.emplace_back()), &IndexEntry::hash);
  }
  co_return batches;
}

Task<Result<HashPage>> LocalStore::list_partition(PartitionIndex partition, uint64_t cursor) {
  KeyRange range = KeyRange::from_partitions(partition, partition);
  if (partition >= partition_count || cursor > range.last_key) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "partition={} with cursor={} is out of range", partition, cursor);
  }
  range.first_key = std::max(range.first_key, cursor);
  co_return co_await components_->finder.list_keys(
      range, [](const IndexEntry& entry) { return !is_fragment_key(entry.hash); });
}

Task<Result<HashPage>> LocalStore::list_small_objects(PartitionIndex partition, uint64_t cursor) {
  KeyRange range = KeyRange::from_partitions(partition, partition);
  range.first_key = std::max(range.first_key, cursor);
  return components_->finder.list_keys(range, [](const IndexEntry& entry) {
    const uint32_t size = entry.location.stored_size;
    return size > 0 && size <= block_size && !is_fragment_key(entry.hash);
  });
}

Task<Result<HashPage>> LocalStore::list_fragments(uint64_t first_key, uint64_t last_key) {
  return components_->finder.list_keys(
      {first_key, last_key}, [](const IndexEntry& entry) { return is_fragment_key(entry.hash); });
}

Task<Result<uint64_t>> LocalStore::sum_fragment_sizes(uint64_t first_key, uint64_t last_key) {
  return components_->finder.sum_fragment_sizes({first_key, last_key});
}

Task<Result<HashPage>> LocalStore::list_locators(uint64_t cursor) {
  return components_->finder.list_keys({cursor, UINT64_MAX}, [](const IndexEntry& entry) {
    return entry.location.stored_size == 0;
  });
}

Task<Result<std::vector<PrefixMatch>>> LocalStore::find_by_prefix(std::vector<Hash> hashes) {
  return components_->finder.find_by_prefix(std::move(hashes));
}

Task<Result<std::vector<EncodedObject>>> LocalStore::get_or_locate(std::vector<Hash> hashes,
                                                                   Priority priority) {
  return components_->finder.get_or_locate(std::move(hashes), priority);
}

std::vector<DirectRead> LocalStore::plan_direct_reads(std::span<const Hash> hashes) {
  return components_->finder.plan_direct_reads(hashes);
}

Task<Result<std::vector<Buffer>>> LocalStore::read_ranges(std::vector<RecordRange> ranges,
                                                          Priority priority) {
  return components_->finder.read_ranges(std::move(ranges), priority);
}

std::vector<PartitionSize> LocalStore::estimate_partition_sizes() const {
  return components_->index_reader.estimate_partition_sizes();
}

Task<Result<LossReport>> LocalStore::scrub(uint64_t bytes_per_second) {
  if (bytes_per_second == 0) co_return absl::InvalidArgumentError("bytes_per_second is zero");
  Status status;
  const PackTable& table = components_->table;
  const PackId last_id = table.get_last_pack_id();
  for (auto id = table.find_next_pack(); id && *id <= last_id; id = table.find_next_pack(*id)) {
    VARVE_CO_RETURN_IF_ERROR(get_device_status());
    status.Update(co_await components_->scrub_pack(*id, bytes_per_second));
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return take_loss_report();
}

}  // namespace varve::store
