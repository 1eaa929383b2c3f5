#include "store/placement/space_budget.h"

#include <algorithm>

#include "store/local_store_types.h"

namespace varve::store {

namespace {

// The reserve of folds is capped, and clients would use as much again on a large node in minutes.
constexpr uint64_t capacity_per_client_reserve_byte = 25;

uint64_t compute_size(const SpaceReserve& reserve, uint64_t capacity_bytes) {
  return std::min(static_cast<uint64_t>(reserve.fraction * capacity_bytes), reserve.max_bytes);
}

uint64_t compute_client_reserve(uint64_t capacity_bytes) {
  return std::max(compute_fold_reserve(capacity_bytes),
                  capacity_bytes / capacity_per_client_reserve_byte);
}

uint64_t compute_usable_bytes(const StoreReport& report) {
  const LocalStoreOptions options;
  const uint64_t capacity_bytes = report.capacity_bytes();
  return subtract_saturating(report.stored_bytes() + report.available_bytes(),
                             compute_size(options.metadata_reserve, capacity_bytes) +
                                 compute_size(options.compaction_reserve, capacity_bytes) +
                                 compute_narrowing_floor(capacity_bytes));
}

}  // namespace

uint64_t compute_fold_reserve(uint64_t capacity_bytes) {
  return compute_size(LocalStoreOptions().fold_reserve, capacity_bytes);
}

uint64_t compute_narrowing_floor(uint64_t capacity_bytes) {
  return compute_fold_reserve(capacity_bytes) + compute_client_reserve(capacity_bytes);
}

uint64_t compute_repair_floor(uint64_t capacity_bytes) {
  return compute_fold_reserve(capacity_bytes) + compute_client_reserve(capacity_bytes) / 2;
}

bool has_departing_store_nodes(const meta::Membership& membership) {
  return std::ranges::any_of(membership.get_nodes(), [](const auto& entry) {
    const meta::NodeRecord& node = entry.second;
    return !node.store_address().empty() && !node.is_removed() &&
           (node.is_draining() || node.state() == meta::NODE_STATE_LOST);
  });
}

bool lacks_nodes_with_space(const PlacementView& placement, const meta::Membership& membership,
                            bool counts_down_nodes) {
  if (!placement.has_full_nodes()) return false;
  size_t full_count = 0, usable_count = 0;
  for (const auto& [id, member] : placement.get_table()->members) {
    const meta::NodeRecord* const record = membership.find_node(id);
    if (member.is_draining || record == nullptr) continue;
    if (record->state() != meta::NODE_STATE_UP && !counts_down_nodes) continue;
    ++(placement.is_node_full(id) ? full_count : usable_count);
  }
  return full_count > 0 && usable_count < std::max(copy_count, full_count);
}

std::optional<SpaceForecast> forecast_space(const StoreStatus& status,
                                            const std::set<NodeId>& departing_ids,
                                            size_t loss_count) {
  // A node that is down adds neither its objects nor its space, but still allows a wider code.
  size_t node_count = 0;
  std::vector<uint64_t> usable_sizes;
  for (const auto& [id, node] : status.nodes) {
    if (departing_ids.contains(id)) continue;
    ++node_count;
    if (node.is_responsive) usable_sizes.push_back(compute_usable_bytes(node.report));
  }
  if (usable_sizes.size() < copy_count + loss_count) return std::nullopt;
  std::ranges::sort(usable_sizes);
  usable_sizes.resize(usable_sizes.size() - loss_count);

  SpaceForecast forecast{.node_count = node_count - loss_count};
  // No code on node_count nodes has less than two parity fragments.
  const uint64_t data_count = forecast.node_count - (copy_count - 1);
  forecast.needed_bytes =
      std::max(status.live_bytes, status.unique_bytes / data_count * forecast.node_count);
  // Every object is spread over at least copy_count nodes, so more space on one node is of no use.
  const uint64_t max_share_bytes = (forecast.needed_bytes + copy_count - 1) / copy_count;
  for (const uint64_t size : usable_sizes) forecast.usable_bytes += std::min(size, max_share_bytes);
  return forecast;
}

}  // namespace varve::store
