#pragma once

#include <set>

#include "store/placement/placement_view.h"
#include "store/placement/store_status.h"

// How much space clients and the work that restores redundancy may take. It performs no I/O.
namespace varve::store {

// The headroom_bytes at which a node of capacity_bytes is full.
uint64_t compute_fold_reserve(uint64_t capacity_bytes);
// The headroom_bytes that narrowing leaves to clients and folds, on a node of capacity_bytes.
uint64_t compute_narrowing_floor(uint64_t capacity_bytes);
// Likewise for repair, while has_departing_store_nodes. It is lower, since repair restores the
// metadata and the locators, without which no stripe is readable.
uint64_t compute_repair_floor(uint64_t capacity_bytes);

// True while a store node is draining or lost, and not removed. Repair then adds that node's share
// to the others. Otherwise it only gives each node the share that clients have written.
bool has_departing_store_nodes(const meta::Membership& membership);

// True if so many members are full that clients may not write.
bool lacks_nodes_with_space(const PlacementView& placement, const meta::Membership& membership,
                            bool counts_down_nodes);

// The space of some nodes, and what all objects would take on them at full redundancy.
struct SpaceForecast {
  bool does_fit() const { return needed_bytes <= usable_bytes; }

  size_t node_count = 0;
  uint64_t needed_bytes = 0;
  uint64_t usable_bytes = 0;  // Above compute_narrowing_floor.
};

// For the members of status without departing_ids, and without the loss_count largest of the rest.
// Returns nullopt if fewer than copy_count responsive nodes remain.
std::optional<SpaceForecast> forecast_space(const StoreStatus& status,
                                            const std::set<NodeId>& departing_ids,
                                            size_t loss_count = 0);

}  // namespace varve::store
