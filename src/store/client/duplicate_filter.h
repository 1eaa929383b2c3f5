#pragma once

#include <atomic>
#include <vector>

#include "base/hash.h"

namespace varve::store {

// The blocks that recent puts of a node found to be duplicates. It is a hint: each hash overwrites
// an earlier one of its slot, and one look-up in 32,768 is a false positive.
// Thread: shared by the event loops of a node, without locks.
class DuplicateFilter {
 public:
  void insert(const Hash& hash) {
    tags_[get_slot(hash)].store(get_tag(hash), std::memory_order_relaxed);
  }
  bool contains(const Hash& hash) const {
    return tags_[get_slot(hash)].load(std::memory_order_relaxed) == get_tag(hash);
  }

 private:
  static constexpr size_t slot_count = size_t{1} << 18;  // Sixteen times the blocks of a fold.

  static size_t get_slot(const Hash& hash) { return hash.get_word(1) % slot_count; }
  static uint16_t get_tag(const Hash& hash) { return static_cast<uint16_t>(hash.get_word(2) | 1); }

  std::vector<std::atomic<uint16_t>> tags_ = std::vector<std::atomic<uint16_t>>(slot_count);
};

}  // namespace varve::store
