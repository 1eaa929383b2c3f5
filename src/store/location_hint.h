#pragma once

#include <vector>

#include "store/record_key.h"

namespace varve::store {

// A locator that a block had at some time, or none if its size is zero. Collection may have moved
// the block since. A read verifies the block's hash, so a wrong hint costs only a round trip.
using LocationHint = FragmentRange;

struct BlockReferences {
  LocationHint get_hint(size_t index) const {
    return hints.empty() ? LocationHint() : hints[index];
  }

  std::vector<Hash> hashes;
  std::vector<LocationHint> hints{};  // Empty, or one per hash.
};

}  // namespace varve::store
