#pragma once

#include <set>

#include "store/placement/node_holdings.h"
#include "store/placement/redundancy_ledger.h"

// A large node that returns empty would receive all its data again through its own link and index,
// which takes days. It is vacated instead: the other nodes take its partitions and groups and
// repair them together, and it gets a share again once its debts are cleared. It performs no I/O.
namespace varve::store {

// The table's capacities are weights, so such a member gets only what no other can take.
inline constexpr uint64_t vacated_capacity_bytes = 1;
inline bool is_vacated(const TableMember& member) {
  return member.capacity_bytes == vacated_capacity_bytes;
}

// Vacates the members that table has vacated and whose lost data is still being repaired.
void keep_vacated_members(const PartitionTable& table, const RedundancyLedger& ledger,
                          std::map<NodeId, TableMember>& members);

// Returns the other members that have just reported the loss of all their data, and that should be
// vacated if the rest have the space.
std::set<NodeId> list_members_to_vacate(const RedundancyLedger& ledger,
                                        const ClusterHoldings& holdings,
                                        const std::map<NodeId, TableMember>& members);

}  // namespace varve::store
