#include "log/member_selection.h"

#include <gtest/gtest.h>

#include <set>

namespace varve::log {
namespace {

std::map<NodeId, meta::NodeRecord> create_nodes(uint32_t node_count, uint32_t nodes_per_domain) {
  std::map<NodeId, meta::NodeRecord> nodes;
  for (uint32_t index = 0; index < node_count; ++index) {
    meta::NodeRecord& node = nodes[NodeId{index + 1}];
    node.set_log_address("address");
    node.set_failure_domain(fmt::format("rack{}", index / nodes_per_domain));
  }
  return nodes;
}

TEST(MemberSelectionTest, StartsLocallyAndSpansFailureDomains) {
  const auto nodes = create_nodes(150, 15);
  for (const auto& [local_node, record] : nodes) {
    const std::vector<NodeId> ranked_nodes = rank_log_nodes(nodes, local_node, 1);
    EXPECT_EQ(ranked_nodes.front(), local_node);
    std::set<std::string> domains;
    for (size_t index = 0; index < max_member_count; ++index) {
      domains.insert(nodes.at(ranked_nodes[index]).failure_domain());
    }
    EXPECT_EQ(domains.size(), max_member_count);
  }
}

TEST(MemberSelectionTest, SpreadsStreamsEvenly) {
  constexpr uint32_t thread_count = 4;
  for (const auto& nodes : {create_nodes(5, 1), create_nodes(150, 15)}) {
    std::map<NodeId, size_t> stream_counts;
    for (const auto& [local_node, record] : nodes) {
      for (uint32_t thread_index = 0; thread_index < thread_count; ++thread_index) {
        const std::vector<NodeId> ranked_nodes = rank_log_nodes(nodes, local_node, thread_index);
        for (size_t index = 0; index < write_quorum; ++index) ++stream_counts[ranked_nodes[index]];
      }
    }
    for (const auto& [node_id, stream_count] : stream_counts) {
      EXPECT_LE(stream_count, write_quorum * thread_count * 5 / 4) << get_value(node_id);
    }
  }
}

TEST(MemberSelectionTest, RanksUnfitNodesLastOrOmitsThem) {
  auto nodes = create_nodes(5, 1);
  nodes[NodeId{1}].set_is_draining(true);
  nodes[NodeId{2}].set_state(meta::NODE_STATE_DOWN);
  nodes[NodeId{3}].set_is_removed(true);
  nodes[NodeId{4}].clear_log_address();
  EXPECT_EQ(rank_log_nodes(nodes, NodeId{1}, 0), (std::vector{NodeId{5}, NodeId{2}, NodeId{1}}));
}

}  // namespace
}  // namespace varve::log
