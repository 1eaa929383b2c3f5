#include "store/server/repair_sources.h"

#include <gtest/gtest.h>

#include <random>

#include "store/controller/table_update.h"

namespace varve::store {
namespace {

constexpr uint32_t node_count = 200;
constexpr int stripes_per_group = 1000;

// Returns the fragments that the busiest node sends to repair lost_id, in multiples of the mean.
double compute_busiest_sender_ratio(const PartitionTable& previous, NodeId lost_id) {
  std::map<NodeId, TableMember> members = previous.members;
  members.erase(lost_id);
  const PartitionTable table =
      compute_next_table(previous, members, {}, BlockLayout::stripes).value();
  std::mt19937_64 generator(get_value(lost_id));
  std::map<NodeId, int> sent_counts;
  int total_count = 0;
  for (GroupIndex index = 0; index < previous.groups.size(); ++index) {
    const StripeGroup& group = previous.groups[index];
    if (group.code != previous.groups.front().code || !group.has_member(lost_id)) continue;
    for (int stripe_index = 0; stripe_index < stripes_per_group; ++stripe_index) {
      std::vector<FragmentCopy> copies;
      for (FragmentIndex position = 0; position < group.members.size(); ++position) {
        if (group.members[position] != lost_id)
          copies.push_back({position, group.members[position]});
      }
      select_repair_sources(table, table.groups[index], generator(), copies);
      for (const FragmentCopy& copy : std::span(copies).first(group.code.data_count)) {
        ++sent_counts[copy.node_id];
        ++total_count;
      }
    }
  }
  int max_count = 0;
  for (const auto& [id, count] : sent_counts) max_count = std::max(max_count, count);
  return static_cast<double>(max_count) * (node_count - 1) / total_count;
}

TEST(RepairSourcesTest, BusiestSenderOfALargeClusterIsNearTheMean) {
  for (const uint32_t domain_count : {node_count, 20U}) {
    std::map<NodeId, TableMember> members;
    for (uint32_t id = 1; id <= node_count; ++id) {
      members[NodeId{id}] = {std::to_string(id % domain_count), gibibyte};
    }
    const PartitionTable table = compute_next_table({}, members, {}, BlockLayout::stripes).value();
    for (uint32_t lost_id = 1; lost_id <= node_count; lost_id += 37) {
      EXPECT_LT(compute_busiest_sender_ratio(table, NodeId{lost_id}), 1.35)
          << "domain_count=" << domain_count << " lost_id=" << lost_id;
    }
  }
}

}  // namespace
}  // namespace varve::store
