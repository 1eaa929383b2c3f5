#pragma once

#include <map>

#include "base/safety_rule.h"
#include "log/batch_coding.h"
#include "log/stream_record.h"

namespace varve::log {

static_assert(max_member_count <= max_fragment_count);
inline constexpr size_t coded_write_quorum = data_fragment_count + tolerated_loss_count;

// The nodes that report a batch. A batch is coded in at most one segment, so no two of them have
// the same fragment.
struct BatchHolders {
  std::vector<NodeId> nodes;
  std::vector<NodeId> copy_nodes;  // Those of nodes that have the whole batch.

  bool can_decode() const {
    return !copy_nodes.empty() || nodes.size() >= data_fragment_count ||
           (!nodes.empty() && !is_rule_enforced("log.one_fragment_is_no_batch"));
  }
  bool has_full_redundancy() const {
    return copy_nodes.size() >= write_quorum ||
           nodes.size() >=
               (is_rule_enforced("log.four_fragments") ? coded_write_quorum : write_quorum);
  }
};

using HoldersByBatch = std::map<uint64_t, BatchHolders>;

// response is a SealResponse or a ReadEntriesResponse of node_id.
template <typename Response>
void add_holder(NodeId node_id, const Response& response, HoldersByBatch& holders) {
  for (const uint64_t batch_number : response.batch_numbers()) {
    holders[batch_number].nodes.push_back(node_id);
    holders[batch_number].copy_nodes.push_back(node_id);
  }
  for (const uint64_t batch_number : response.fragment_batch_numbers()) {
    std::erase(holders[batch_number].copy_nodes, node_id);
  }
}

}  // namespace varve::log
