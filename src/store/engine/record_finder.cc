#include "store/engine/record_finder.h"

#include "base/slices.h"
#include "runtime/runtime.h"

namespace varve::store {

namespace {

constexpr size_t slice_hash_count = 512;

}  // namespace

Task<Result<std::vector<PrefixMatch>>> RecordFinder::find_by_prefix(std::vector<Hash> hashes) {
  std::vector<PrefixMatch> results;
  for (const std::span<Hash> slice : split_into_slices(std::span(hashes), slice_hash_count)) {
    const size_t first_index = slice.data() - hashes.data();
    if (first_index > 0) co_await Scheduler::get_current().wait_for_next_iteration();
    VARVE_CO_ASSIGN_OR_RETURN(const auto matches, co_await index_.find_by_prefix(slice));
    for (const auto& [hash_index, entry] : matches) {
      results.push_back({static_cast<uint32_t>(first_index + hash_index), entry.hash});
    }
  }
  co_return results;
}

Task<Result<std::vector<EncodedObject>>> RecordFinder::get_or_locate(std::vector<Hash> hashes,
                                                                     Priority priority) {
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto matches, co_await index_.find_by_prefix(hashes));
    std::vector<IndexEntry> entries;
    for (const auto& [hash_index, entry] : matches) {
      if (entry.hash == hashes[hash_index]) entries.push_back(entry);
    }
    VARVE_CO_ASSIGN_OR_RETURN(
        auto objects, co_await reader_.read_objects(entries, Verification::checksum, priority));
    std::vector<EncodedObject> records;
    records.reserve(matches.size());
    auto next_object = objects.begin();
    for (const auto& [hash_index, entry] : matches) {
      if (entry.hash != hashes[hash_index]) {
        records.push_back({.hash = entry.hash});
      } else if (std::optional<EncodedObject>& object = *next_object++) {
        records.push_back(*std::move(object));
      }
    }
    // Otherwise a copy was damaged, or compaction has moved it. Another one may exist.
    if (records.size() == matches.size()) co_return records;
  }
}

std::vector<DirectRead> RecordFinder::plan_direct_reads(std::span<const Hash> hashes) {
  std::vector<DirectRead> reads;
  size_t found_count = 0;
  for (const auto& [hash_index, entry] : index_.find_cached_by_prefix(hashes)) {
    if (hash_index == found_count) ++found_count;
    DirectRead& read = reads.emplace_back(DirectRead{.entry = entry});
    if (entry.hash != hashes[hash_index]) continue;
    read.file = reader_.find_open_file(entry.location.pack_id);
    if (read.file == nullptr) return {};
  }
  if (found_count < hashes.size()) return {};
  return reads;
}

Task<Result<std::vector<Buffer>>> RecordFinder::read_ranges(std::vector<RecordRange> ranges,
                                                            Priority priority) {
  std::vector<Hash> keys;
  for (const RecordRange& range : ranges) {
    if (keys.empty() || keys.back() != range.key) keys.push_back(range.key);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto locations, co_await index_.find(keys));
  std::vector<IndexEntry> parts;
  std::vector<size_t> range_indexes;
  std::vector<Location> record_locations;
  for (size_t index = 0, key_index = 0; index < ranges.size(); ++index) {
    const auto& [key, offset, size] = ranges[index];
    if (key != keys[key_index]) ++key_index;
    Location location = locations[key_index].value_or(Location());
    if (offset >= location.stored_size) continue;
    record_locations.push_back(location);
    location.offset += offset;
    location.stored_size = std::min(size, location.stored_size - offset);
    parts.push_back({key, location});
    range_indexes.push_back(index);
  }
  VARVE_CO_ASSIGN_OR_RETURN(auto objects,
                            co_await reader_.read_objects(parts, Verification::none, priority));
  std::vector<Buffer> buffers(ranges.size());
  std::vector<IndexEntry> unread_records;
  for (size_t index = 0; index < parts.size(); ++index) {
    if (std::optional<EncodedObject>& object = objects[index]) {
      buffers[range_indexes[index]] = std::move(object->bytes);
    } else {
      unread_records.push_back({parts[index].hash, record_locations[index]});
    }
  }
  // Only a verified read of the whole record reports its loss.
  unread_records.erase(std::ranges::unique(unread_records, {}, &IndexEntry::location).begin(),
                       unread_records.end());
  if (!unread_records.empty()) {
    (co_await reader_.read_objects(unread_records, Verification::checksum, priority)).IgnoreError();
  }
  co_return buffers;
}

Task<Result<uint64_t>> RecordFinder::sum_fragment_sizes(KeyRange range) {
  uint64_t size = 0;
  for (std::optional<uint64_t> key = range.first_key; key;) {
    co_await yield_if_due(Priority::scrub);
    VARVE_CO_ASSIGN_OR_RETURN(const IndexScan scan, co_await index_.scan({*key, range.last_key}));
    for (const IndexEntry& entry : scan.entries) {
      if (is_fragment_key(entry.hash)) size += entry.location.stored_size;
    }
    key = scan.next_key;
  }
  co_return size;
}

Task<Result<HashPage>> RecordFinder::list_keys(KeyRange range,
                                               bool (*is_listed)(const IndexEntry&)) {
  VARVE_CO_ASSIGN_OR_RETURN(const IndexScan scan, co_await index_.scan(range));
  HashPage page{.next_cursor = scan.next_key};
  for (const IndexEntry& entry : scan.entries) {
    if (!is_listed(entry)) continue;
    if (page.hashes.empty() || page.hashes.back() != entry.hash) page.hashes.push_back(entry.hash);
  }
  co_return page;
}

}  // namespace varve::store
