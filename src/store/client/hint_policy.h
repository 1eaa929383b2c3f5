#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/units.h"
#include "store/location_hint.h"

namespace varve::store {

// Decides whether reads follow location hints. A valid hint saves a round trip and a stale one
// costs one, so those of an age are followed while most are valid, and otherwise only sampled.
// Thread: owned by one event loop.
class HintPolicy {
 public:
  static constexpr int max_score = 16;
  static constexpr uint32_t reads_per_sample = 16;

  // Both are called once per read, with any of its hints.
  bool should_follow(const LocationHint& hint, WallTime now) {
    AgeClass& age_class = get_age_class(hint, now);
    return age_class.score > 0 || ++age_class.skipped_count % reads_per_sample == 0;
  }
  void record_result(const LocationHint& hint, WallTime now, bool is_valid) {
    int& score = get_age_class(hint, now).score;
    score = std::clamp(score + (is_valid ? 1 : -1), -max_score, max_score);
  }

 private:
  struct AgeClass {
    int score = max_score;
    uint32_t skipped_count = 0;
  };

  // The age of the stripe doubles from one class to the next.
  AgeClass& get_age_class(const LocationHint& hint, WallTime now) {
    const int64_t age_seconds = now.time_since_epoch() / 1s - hint.fragment_id.stripe_id.unix_time;
    return age_classes_[std::bit_width(
        static_cast<uint32_t>(std::clamp<int64_t>(age_seconds, 0, UINT32_MAX)))];
  }

  std::array<AgeClass, 33> age_classes_;
};

}  // namespace varve::store
