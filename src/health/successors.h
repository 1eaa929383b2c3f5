#pragma once

#include <string>
#include <vector>

namespace varve::health {

// The disks of a failed or slow server go to this many others. Each recovers the failed streams
// once for all its disks, so more successors mean more work, and fewer a less even load.
inline constexpr size_t successor_count = 4;

// Returns nbd_addresses without failed_address, in the order in which they succeed it. Gateways and
// nodes compute the same order, which adding or removing another server does not change.
std::vector<std::string> rank_successors(const std::string& failed_address,
                                         std::vector<std::string> nbd_addresses);

}  // namespace varve::health
