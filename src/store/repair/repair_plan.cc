#include "store/repair/repair_plan.h"

namespace varve::store {

namespace {

// The pass of each owner slot. Whichever owner lacks the objects, the other two send half each.
constexpr std::array<std::array<uint32_t, copy_count>, 6> passes_by_slot{
    {{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}};
// How much of a range an owner is expected to send in each pass, if one other owner lacks it.
constexpr std::array<double, copy_count> sent_fraction_by_pass{0.9, 0.5, 0.1};
// Listing a range reads a page of every index run, so a smaller partition is a single range.
constexpr uint64_t min_split_object_count = 16 * 1024;

}  // namespace

void PartitionRepair::plan_ranges(PartitionIndex partition, const PartitionEntry& entry, NodeId id,
                                  uint64_t object_count) {
  const size_t slot_index = std::ranges::find(entry.owners, id) - entry.owners.begin();
  is_owner = slot_index < copy_count;
  const KeyRange keys = KeyRange::from_partitions(partition, partition);
  ranges.resize(object_count < min_split_object_count ? 1 : passes_by_slot.size());
  const uint64_t width = (keys.last_key - keys.first_key) / ranges.size();
  for (size_t index = 0; index < ranges.size(); ++index) {
    RepairRange& range = ranges[index];
    const uint64_t first_key = keys.first_key + index * width;
    range.keys = {first_key, index + 1 == ranges.size() ? keys.last_key : first_key + width - 1};
    const auto& passes = passes_by_slot[(partition + index) % passes_by_slot.size()];
    range.pass = is_owner ? passes[slot_index] : copy_count - 1;
    for (size_t target = 0; target < copy_count; ++target) {
      const bool is_peer = target != slot_index && entry.owners[target] != NodeId{};
      if (is_peer) range.cursors[target] = first_key;
    }
    if (!is_owner) range.cursors[handoff_target] = first_key;
  }
}

bool PartitionRepair::is_done(size_t target) const {
  return std::ranges::all_of(ranges, [&](const auto& range) { return range.is_done(target); });
}

double PartitionRepair::estimate_remaining_fraction() const {
  double share = 0;
  for (const RepairRange& range : ranges) {
    uint64_t cursor = range.keys.last_key;
    for (const auto& target_cursor : range.cursors) {
      cursor = std::min(cursor, target_cursor.value_or(cursor));
    }
    const double unchecked_fraction =
        static_cast<double>(range.keys.last_key - cursor) /
        static_cast<double>(range.keys.last_key - range.keys.first_key);
    // The last holder sends everything, to two nodes.
    share += unchecked_fraction * (lost_copy_count > 1 ? 2 : sent_fraction_by_pass[range.pass]);
  }
  return share / static_cast<double>(ranges.size());
}

std::vector<std::vector<RangeReference>> order_ranges(const PartitionRepairs& repairs, NodeId id) {
  std::map<std::pair<uint32_t, uint32_t>, std::vector<RangeReference>> groups;
  for (const auto& [partition, repair] : repairs) {
    for (size_t index = 0; index < repair.ranges.size(); ++index) {
      const std::pair key(uint32_t{copy_count} - repair.lost_copy_count, repair.ranges[index].pass);
      groups[key].push_back({partition, index});
    }
  }
  std::vector<std::vector<RangeReference>> ordered_groups;
  for (auto& [key, group] : groups) {
    std::ranges::sort(group, {}, [&](const RangeReference& range) {
      return std::pair(compute_rendezvous_score(range.partition, id), range.range_index);
    });
    ordered_groups.push_back(std::move(group));
  }
  return ordered_groups;
}

}  // namespace varve::store
