#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace varve::store {

// Estimates the usable headroom of a typical store node from the latest responses of a few nodes.
// Every object needs copy_count nodes, so no node counts for more than the third largest does.
class HeadroomEstimator {
 public:
  static constexpr size_t max_sample_count = 16;

  struct Sample {
    NodeId node_id{};
    uint64_t headroom_bytes = 0;
    MonotonicTime time;
  };

  // A sample counts until another one is newer by max_age.
  explicit HeadroomEstimator(Duration max_age) : max_age_(max_age) {}

  void add_sample(const Sample& sample);
  void add_samples(const HeadroomEstimator& other);
  bool has_sample_since(NodeId id, MonotonicTime time) const;
  // Returns nullopt if the node has no recent sample.
  std::optional<uint64_t> find_headroom_bytes(NodeId id) const;
  // Returns nullopt before the first sample.
  std::optional<uint64_t> get_headroom_bytes() const { return headroom_bytes_; }

 private:
  void insert_sample(const Sample& sample);
  void update_estimate();

  Duration max_age_;
  absl::InlinedVector<Sample, max_sample_count + 1> samples_;  // Of distinct nodes, newest first.
  std::optional<uint64_t> headroom_bytes_;
};

}  // namespace varve::store
