#pragma once

#include "node/node_options.h"
#include "simulator/random.h"

namespace varve {

// Returns options with which a few hundred requests in a few seconds reach every background
// activity: folds, flushes, merges, file rolls, index merges, compaction, expiry and collection.
node::NodeOptions draw_node_options(simulator::Random& random);

}  // namespace varve
