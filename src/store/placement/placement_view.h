#pragma once

#include <set>

#include "meta/cluster/membership.h"
#include "store/placement/partition_table.h"

namespace varve::store {

// A node's key with this prefix exists while the node has only its reserves left.
inline constexpr const char* full_node_key_prefix = "store/full/";
// It exists while automatic collection may free space on nodes that are or become full.
inline constexpr const char* expected_space_key = "store/full/collection";

// Returns the members of table and all other store nodes that are not removed.
std::set<NodeId> list_possible_holders(const PartitionTable& table,
                                       const meta::Membership& membership);

// One event loop's view of the partition table and of which nodes are full. It is a hint.
// Thread: owned by one event loop.
class PlacementView {
 public:
  explicit PlacementView(meta::MetaStore& meta);

  // Never null. Copy the pointer to keep one version across a suspension.
  const std::shared_ptr<const PartitionTable>& get_table() const { return table_; }
  Task<Status> refresh() { return table_watcher_.refresh(); }
  Waiter wait_for_change() { return table_watcher_.wait_for_change(); }
  Waiter wait_for_change(Duration timeout) { return table_watcher_.wait_for_change(timeout); }

  // Notes that a peer knows version, and fetches the table if that is newer.
  void observe_version(TableVersion version);
  // Returns once get_table() has get_newest_version(), or after a short timeout.
  Task<> wait_for_newest_table();
  // The newest version that this loop has read or observed.
  TableVersion get_newest_version() const { return newest_version_; }

  bool is_node_full(NodeId id) const { return full_node_ids_.contains(id); }
  // Counts only the members that are not draining. The key of a node that has left stays.
  bool has_full_nodes() const;
  // True if expected_space_key exists.
  bool may_collection_free_space() const { return may_collection_free_space_; }

 private:
  void replace_table(const std::vector<meta::KeyValue>& entries);
  void replace_full_nodes(const std::vector<meta::KeyValue>& entries);
  Task<> fetch_newest_table();

  std::shared_ptr<const PartitionTable> table_ = std::make_shared<PartitionTable>();
  TableVersion newest_version_{};
  std::set<NodeId> full_node_ids_;
  bool may_collection_free_space_ = false;
  meta::PrefixWatcher table_watcher_;
  meta::PrefixWatcher full_node_watcher_;
  TaskGroup fetch_task_;
};

}  // namespace varve::store
