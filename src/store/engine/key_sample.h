#pragma once

#include <vector>

#include "store/mark.h"

namespace varve::store {

// A uniform sample of at most max_count keys, and all of them if they fit. It selects by mark, so
// the owners of a partition sample the same hashes, and other ones in each epoch.
class KeySample {
 public:
  explicit KeySample(size_t max_count) : max_count_(max_count) {}

  // add_key ignores a mark whose rank is not below the limit.
  static uint32_t get_rank(Mark mark) { return static_cast<uint32_t>(get_value(mark)); }
  uint64_t get_rank_limit() const { return rank_limit_; }

  void add_key(const Hash& key, Mark mark) {
    const uint32_t rank = get_rank(mark);
    if (rank >= rank_limit_) return;
    entries_.emplace_back(rank, key);
    if (entries_.size() <= max_count_) return;
    rank_limit_ /= 2;
    std::erase_if(entries_, [this](const auto& entry) { return entry.first >= rank_limit_; });
  }

  // Also starts a new sample.
  std::vector<Hash> take_keys() {
    std::vector<Hash> keys;
    keys.reserve(entries_.size());
    for (const auto& [rank, key] : entries_) keys.push_back(key);
    *this = KeySample(max_count_);
    return keys;
  }

 private:
  size_t max_count_;
  uint64_t rank_limit_ = uint64_t{1} << 32;
  std::vector<std::pair<uint32_t, Hash>> entries_;
};

}  // namespace varve::store
