#pragma once

#include "base/units.h"

namespace varve::health {

// A sender stops requiring a copy in a second failure domain once the nodes there have been
// unresponsive to it for this long. The controller cannot mark them down without etcd, without a
// majority of the nodes, or if only the sender is cut off from them.
inline constexpr Duration second_domain_timeout = 2s;

}  // namespace varve::health
