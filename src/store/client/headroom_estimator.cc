#include "store/client/headroom_estimator.h"

#include <algorithm>

#include "store/placement/partition_table.h"

namespace varve::store {

void HeadroomEstimator::add_sample(const Sample& sample) {
  insert_sample(sample);
  update_estimate();
}

void HeadroomEstimator::add_samples(const HeadroomEstimator& other) {
  for (const Sample& sample : other.samples_) insert_sample(sample);
  if (!samples_.empty()) update_estimate();
}

bool HeadroomEstimator::has_sample_since(NodeId id, MonotonicTime time) const {
  const auto* const sample = std::ranges::find(samples_, id, &Sample::node_id);
  return sample != samples_.end() && sample->time >= time;
}

std::optional<uint64_t> HeadroomEstimator::find_headroom_bytes(NodeId id) const {
  const auto* const sample = std::ranges::find(samples_, id, &Sample::node_id);
  return sample == samples_.end() ? std::nullopt : std::optional(sample->headroom_bytes);
}

void HeadroomEstimator::insert_sample(const Sample& sample) {
  const auto* const previous = std::ranges::find(samples_, sample.node_id, &Sample::node_id);
  if (previous != samples_.end()) {
    if (previous->time > sample.time) return;
    samples_.erase(previous);
  }
  samples_.insert(std::ranges::lower_bound(samples_, sample.time, std::greater(), &Sample::time),
                  sample);
  while (samples_.size() > max_sample_count ||
         samples_.back().time + max_age_ < samples_.front().time) {
    samples_.pop_back();
  }
}

void HeadroomEstimator::update_estimate() {
  absl::InlinedVector<uint64_t, max_sample_count> sizes(samples_.size());
  std::ranges::transform(samples_, sizes.begin(), &Sample::headroom_bytes);
  auto* const cap = sizes.begin() + std::min(sizes.size(), copy_count) - 1;
  std::ranges::nth_element(sizes, cap, std::greater());
  uint64_t mean_bytes = 0;
  for (const uint64_t size : sizes) mean_bytes += std::min(size, *cap) / sizes.size();
  headroom_bytes_ = mean_bytes;
}

}  // namespace varve::store
