#pragma once

#include "meta/node_context.h"

namespace varve::disk {

// Returns whether node_id may be taken over after owner_timeout, which the whole cluster allows for
// two nodes per period. A takeover loads the other nodes, so without a quota one slow
// node makes others slow enough to be taken over in turn. Safety does not depend on the answer.
Task<bool> claim_takeover_quota(meta::NodeContext context, Duration period, NodeId node_id);

}  // namespace varve::disk
