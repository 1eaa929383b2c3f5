#pragma once

#include <algorithm>
#include <cstdint>
#include <random>

#include "base/units.h"

namespace varve::simulator {

struct DurationRange {
  Duration min{};
  Duration max{};
};

// Seeded draws that do not depend on the standard library's distributions, so that a seed means
// the same run on every platform.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_word() { return engine_(); }
  uint64_t draw_below(uint64_t limit) { return draw_word() % limit; }
  // Both bounds are inclusive.
  uint64_t draw_between(uint64_t min, uint64_t max) { return min + draw_below(max - min + 1); }
  bool draw_bool(double probability) {
    return probability > 0 && static_cast<double>(draw_word() >> 11) * 0x1p-53 < probability;
  }
  Duration draw_duration(DurationRange range) {
    return Duration(draw_between(range.min.count(), range.max.count()));
  }
  template <typename Container>
  auto& draw_element(Container& elements) {
    return *std::next(std::begin(elements), draw_below(std::size(elements)));
  }
  template <typename T>
  T draw_one_of(std::initializer_list<T> values) {
    return draw_element(values);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace varve::simulator
