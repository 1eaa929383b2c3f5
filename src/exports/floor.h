#pragma once

#include "base/units.h"

namespace varve::exports {

// A timestamp that an owner has issued, as a lower bound for those of a client's later writes, on
// any disk. See docs/groups.md.
struct Floor {
  WallTime time;
  uint64_t checksum = 0;  // Of time, under a key that only the nodes know.
};

}  // namespace varve::exports
