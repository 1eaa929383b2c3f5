#pragma once

#include <functional>
#include <optional>

#include "runtime/task.h"
#include "store/index/index_filter.h"

namespace varve::store {

// The marks of one partition. Filters with different salts have independent false positives.
class MarkFilter {
 public:
  MarkFilter(uint64_t block_count, uint64_t salt) : filter_(block_count), salt_(salt) {}

  static uint64_t compute_key(Mark mark, uint64_t salt) { return mix_bits(get_value(mark) ^ salt); }

  void insert(Mark mark) { filter_.insert(compute_key(mark)); }
  bool may_contain(Mark mark) const { return filter_.may_contain(compute_key(mark)); }
  void prefetch(Mark mark) const { filter_.prefetch(compute_key(mark)); }

  bool operator==(const MarkFilter&) const = default;
  size_t get_block_count() const { return filter_.get_block_count(); }
  size_t get_size() const { return filter_.get_size(); }
  ByteSpan get_bytes() const { return filter_.get_bytes(); }
  MutableByteSpan get_bytes() { return filter_.get_bytes(); }

 private:
  uint64_t compute_key(Mark mark) const { return compute_key(mark, salt_); }

  BloomFilter filter_;
  uint64_t salt_;
};

using MarkFilters = std::vector<std::optional<MarkFilter>>;

// By partition: the filters of its other owners, each of which has every mark of the cycle.
using PeerFilters = std::vector<std::vector<MarkFilter>>;
// Omits the filters that it cannot get.
using PeerFilterFetcher = std::function<Task<PeerFilters>(PartitionSet)>;

// Returns false only for the hashes that the cycle has certainly not marked.
using LiveBlockFinder = std::function<Task<std::vector<bool>>(std::vector<Hash>)>;

}  // namespace varve::store
