#pragma once

#include <cstddef>
#include <vector>

namespace varve::store {

// How many partitions or stripe groups each two nodes share. When one is lost, the other repairs
// all of those, so the largest count determines how long the repair takes.
class PairCounts {
 public:
  explicit PairCounts(size_t node_count = 0)
      : node_count_(node_count), counts_(node_count * node_count) {}

  int get_count(size_t left_index, size_t right_index) const {
    return counts_[left_index * node_count_ + right_index];
  }
  void add_count(size_t left_index, size_t right_index, int delta) {
    counts_[left_index * node_count_ + right_index] += delta;
    counts_[right_index * node_count_ + left_index] += delta;
  }

 private:
  size_t node_count_;
  std::vector<int> counts_;
};

}  // namespace varve::store
