#pragma once

#include "base/safety_rule.h"
#include "store/client/store_peers.h"

namespace varve::store {

// Tells whether all responses of a node since the construction came from one process. It can also
// report an earlier restart, if that followed the node's previous response.
class RestartDetector {
 public:
  RestartDetector(StorePeers& peers, const PartitionTable& table)
      : peers_(peers), initial_version_(table.version) {
    for (const auto& [id, member] : table.members) {
      if (const uint64_t count = peers.get_restart_count(id); count > 0)
        initial_counts_[id] = count;
    }
  }

  // Covers every node that was a member of group since the construction. After a change, that may
  // be any node.
  bool has_member_restarted(const StripeGroup& group) const {
    if (group.change_version <= initial_version_ ||
        !is_rule_enforced("stripe.restart_of_former_member_counts")) {
      return has_any_restarted(group.members);
    }
    return peers_.get_total_restart_count() != initial_total_count_;
  }

  bool has_any_restarted(std::span<const NodeId> ids) const {
    return std::ranges::any_of(ids, [this](NodeId id) {
      const auto entry = initial_counts_.find(id);
      return peers_.get_restart_count(id) != (entry == initial_counts_.end() ? 0 : entry->second);
    });
  }

 private:
  StorePeers& peers_;
  const TableVersion initial_version_;
  const uint64_t initial_total_count_ = peers_.get_total_restart_count();
  std::map<NodeId, uint64_t> initial_counts_;
};

}  // namespace varve::store
