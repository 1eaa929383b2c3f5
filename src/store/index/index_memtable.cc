#include "store/index/index_memtable.h"

namespace varve::store {

size_t Memtable::find_slot(const Hash& hash) const {
  const std::vector<IndexEntry>& entries = buckets_[get_bucket_index(hash)];
  for (size_t index = get_home_index(hash);; index = (index + 1) & (slots_.size() - 1)) {
    const Slot slot = slots_[index];
    // A slot of another bucket may have the same tag, and any entry_index.
    if (slot.tag == 0 || (slot.tag == get_tag(hash) && slot.entry_index < entries.size() &&
                          entries[slot.entry_index].hash == hash)) {
      return index;
    }
  }
}

std::optional<Location> Memtable::insert(const IndexEntry& entry) {
  std::vector<IndexEntry>& entries = buckets_[get_bucket_index(entry.hash)];
  Slot& slot = slots_[find_slot(entry.hash)];
  if (slot.tag != 0) return std::exchange(entries[slot.entry_index].location, entry.location);
  slot = {.tag = get_tag(entry.hash), .entry_index = static_cast<uint32_t>(entries.size())};
  VARVE_CHECK(slot.entry_index == entries.size(), "a bucket has entry_count={}", entries.size());
  if (entries.empty()) entries.reserve(initial_bucket_capacity_);
  entries.push_back(entry);
  ++entry_counts_[get_partition(entry.hash)];
  if (++entry_count_ > slots_.size() * 3 / 4) grow_slots();
  return std::nullopt;
}

void Memtable::grow_slots() {
  slots_.assign(slots_.size() * 2, {});
  for (const std::vector<IndexEntry>& entries : buckets_) {
    for (uint32_t index = 0; index < entries.size(); ++index) {
      const Hash& hash = entries[index].hash;
      slots_[find_slot(hash)] = {.tag = get_tag(hash), .entry_index = index};
    }
  }
}

void Memtable::append_entries(KeyRange range, std::vector<IndexEntry>& entries) const {
  for (auto index = range.get_first_partition() / partitions_per_bucket;
       index <= range.get_last_partition() / partitions_per_bucket; ++index) {
    for (const IndexEntry& entry : buckets_[index]) {
      if (range.contains(entry.hash)) entries.push_back(entry);
    }
  }
}

}  // namespace varve::store
