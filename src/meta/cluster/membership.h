#pragma once

#include <map>

#include "base/ids.h"
#include "meta/cluster/cluster_version.h"
#include "meta/cluster/node_record.pb.h"
#include "meta/prefix_watcher.h"

namespace varve::meta {

inline constexpr const char* node_key_prefix = "nodes/";
std::string get_node_key(NodeId id);

// True if the node is up and may be given more disks.
inline bool is_available_server(const NodeRecord& node) {
  return !node.server_address().empty() && node.state() == NODE_STATE_UP && !node.is_draining();
}

// True if the cluster version cannot rise until the node is upgraded or removed.
inline bool blocks_upgrade(const NodeRecord& node) {
  return !node.is_removed() && node.supported_version() < get_value(supported_cluster_version);
}

// A cached view of all node records that follows etcd. It is a hint. Thread: one event loop.
class Membership {
 public:
  explicit Membership(MetaStore& meta);

  // Rereads the records now.
  Task<Status> refresh() { return watcher_.refresh(); }
  Revision get_revision() const { return watcher_.get_revision(); }
  // References and pointers into the view are valid until the next suspension.
  const std::map<NodeId, NodeRecord>& get_nodes() const { return nodes_; }
  const NodeRecord* find_node(NodeId id) const;
  // Only rises. Other loops and nodes can see a higher version earlier.
  ClusterVersion get_cluster_version() const { return cluster_version_; }
  // Whether this node may write the formats and send the messages of version. It must accept them
  // even before.
  bool has_version(ClusterVersion version) const { return cluster_version_ >= version; }
  // True once the cluster has had at least version, with all of its migrations done. Pass the
  // lowest version that the work needs, so that the upgrade to a later one does not interrupt it.
  bool is_upgrade_complete(ClusterVersion version) const { return migrated_version_ >= version; }
  // Unless is_upgrade_complete(version), returns kFailedPrecondition with action, such as "draining
  // a node", and the cause. If no node blocks the upgrade, it first waits for a few seconds.
  Task<Status> check_upgrade_is_complete(ClusterVersion version, std::string action);
  std::vector<NodeId> list_nodes_that_block_upgrade() const;
  // Says what the upgrade waits for. Precondition: it is not complete.
  std::string describe_pending_upgrade() const;
  Waiter wait_for_change() { return watcher_.wait_for_change(); }
  Waiter wait_for_change(Duration timeout) { return watcher_.wait_for_change(timeout); }

 private:
  void replace_nodes(const std::vector<KeyValue>& entries);

  std::map<NodeId, NodeRecord> nodes_;
  ClusterVersion cluster_version_ = min_running_cluster_version;
  ClusterVersion migrated_version_ = min_running_cluster_version;
  PrefixWatcher watcher_;
};

}  // namespace varve::meta
