#pragma once

#include "store/client/store_peers.h"

namespace varve::store {

// Tells whether all responses of a node since the construction came from one process. It can also
// report an earlier restart, if that followed the node's previous response.
class RestartDetector {
 public:
  RestartDetector(StorePeers& peers, const PartitionTable& table) : peers_(peers) {
    for (const auto& [id, member] : table.members) {
      if (const uint64_t count = peers.get_restart_count(id); count > 0)
        initial_counts_[id] = count;
    }
  }

  bool has_any_restarted(std::span<const NodeId> ids) const {
    return std::ranges::any_of(ids, [this](NodeId id) {
      const auto entry = initial_counts_.find(id);
      return peers_.get_restart_count(id) != (entry == initial_counts_.end() ? 0 : entry->second);
    });
  }

 private:
  StorePeers& peers_;
  std::map<NodeId, uint64_t> initial_counts_;
};

}  // namespace varve::store
