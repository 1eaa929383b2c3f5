#pragma once

#include "history/checkpoint.h"
#include "history/history_context.h"

namespace varve::history {

// Decides when the leaves of one block map are loaded ahead of its look-ups. A random read of a
// large map needs a leaf of every layer, so without them it takes a further store round trip.
// Leaves are preloaded at most once per map, because a cache that many maps overflow would
// otherwise multiply the store's load. Thread: one event loop.
class LeafPreloader {
 public:
  static constexpr size_t min_miss_count = 16;
  static constexpr Duration miss_period = 1s;

  // Call it after a look-up that had to read a leaf. Starts a background task of context once
  // min_miss_count of these fall within one miss_period, unless context already has one.
  void record_miss(HistoryContext& context, const std::vector<LayerReference>& layers);

 private:
  MonotonicTime period_end_;
  size_t miss_count_ = 0;
  bool has_started_ = false;
};

}  // namespace varve::history
