#include "store/server/repair_sources.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

namespace varve::store {

void select_repair_sources(const PartitionTable& table, const StripeGroup& group,
                           uint64_t random_value, std::span<FragmentCopy> copies) {
  absl::flat_hash_map<NodeId, int> group_counts;
  for (const StripeGroup& other : table.groups) {
    if (other.code != group.code || other.change_version != group.change_version) continue;
    for (const NodeId id : other.members) ++group_counts[id];
  }
  const auto get_weight = [&](const FragmentCopy& copy) {
    return 1.0 / std::max(group_counts[copy.node_id], 1);
  };
  std::ranges::sort(copies, std::greater(), get_weight);
  double remaining_weight = 0;
  for (const FragmentCopy& copy : copies) remaining_weight += get_weight(copy);
  // Systematic sampling: a copy is drawn if its probability carries position past an integer.
  double remaining_count = group.code.data_count;
  double position = std::ldexp(static_cast<double>(random_value), -64);
  size_t selected_count = 0;
  for (FragmentCopy& copy : copies) {
    const double probability = std::min(remaining_count * get_weight(copy) / remaining_weight, 1.0);
    remaining_count -= probability;
    remaining_weight -= get_weight(copy);
    position += probability;
    if (position >= static_cast<double>(selected_count + 1))
      std::swap(copy, copies[selected_count++]);
  }
}

}  // namespace varve::store
