#pragma once

#include "store/mark.h"
#include "store/pack/index_format.h"
#include "store/record_key.h"

namespace varve::store {

// The newest location of each recently written object. Entries are appended to one array per
// bucket of 16 partitions, which keeps every sort short, and the ends of all arrays in the cache.
// One open-addressing table of 4-byte slots finds them, so the search for a new object touches a
// single cache line.
class Memtable {
 public:
  static constexpr uint32_t partitions_per_bucket = 16;

  Memtable(size_t expected_entry_count, uint64_t salt)
      : slots_(std::bit_ceil(expected_entry_count * 3)),
        initial_bucket_capacity_(expected_entry_count / bucket_count * 3 / 2),
        salt_(salt) {}

  // Returns the location that entry replaces.
  std::optional<Location> insert(const IndexEntry& entry);
  // Calls visit with each entry whose key has the prefix of hash, possibly more than once.
  template <typename Visitor>
  void visit_prefix(const Hash& hash, Visitor visit) const {
    const std::vector<IndexEntry>& entries = buckets_[get_bucket_index(hash)];
    for (size_t index = get_home_index(hash); slots_[index].tag != 0;
         index = (index + 1) & (slots_.size() - 1)) {
      const Slot slot = slots_[index];
      if (slot.tag == get_tag(hash) && slot.entry_index < entries.size() &&
          have_same_prefix(entries[slot.entry_index].hash, hash)) {
        visit(entries[slot.entry_index]);
      }
    }
  }
  void prefetch(const Hash& hash) const { __builtin_prefetch(&slots_[get_home_index(hash)]); }
  void append_entries(KeyRange range, std::vector<IndexEntry>& entries) const;

  size_t get_entry_count() const { return entry_count_; }
  size_t get_entry_count(PartitionIndex partition) const { return entry_counts_[partition]; }
  // An estimate, for arrays that are two thirds full.
  size_t get_memory_bytes() const {
    return sizeof(*this) + slots_.size() * sizeof(Slot) + entry_count_ * sizeof(IndexEntry) * 3 / 2;
  }

 private:
  static constexpr size_t bucket_count = partition_count / partitions_per_bucket;

  struct Slot {
    uint32_t tag : 8 = 0;           // Zero if the slot is empty.
    uint32_t entry_index : 24 = 0;  // Within the bucket.
  };

  static size_t get_bucket_index(const Hash& hash) {
    return get_partition(hash) / partitions_per_bucket;
  }
  static uint8_t get_tag(const Hash& hash) { return hash.bytes[9] | 1; }
  // The salt keeps a tenant from searching for contents that share a probe sequence.
  size_t get_home_index(const Hash& hash) const {
    return mix_bits(mix_bits(hash.get_word(0) ^ salt_) + hash.get_word(1)) & (slots_.size() - 1);
  }
  // Returns the index of the slot of hash, or else of the empty slot that it would take.
  size_t find_slot(const Hash& hash) const;
  void grow_slots();

  std::array<std::vector<IndexEntry>, bucket_count> buckets_;
  std::array<uint32_t, partition_count> entry_counts_{};
  std::vector<Slot> slots_;
  size_t initial_bucket_capacity_;
  uint64_t salt_;
  size_t entry_count_ = 0;
};

}  // namespace varve::store
