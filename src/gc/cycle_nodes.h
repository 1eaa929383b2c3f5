#pragma once

#include <functional>
#include <map>
#include <set>

#include "gc/gc_options.h"
#include "gc/gc_records.pb.h"
#include "meta/cluster/node_context.h"

namespace varve::gc {

using StoreAddresses = std::map<NodeId, std::string>;

// Returns the store address of every store node that is not lost.
StoreAddresses list_store_addresses(const meta::Membership& membership);

// Returns the time since a cluster time in nanoseconds, or zero if that is in the future.
Duration get_age(const meta::NodeContext& context, int64_t time_ns);

// The store nodes that still take part in a cycle. Thread: one event loop.
class CycleNodes {
 public:
  // Sends a request to a node. It yields true when the node is done, and false while that works.
  using Step = std::function<Task<Result<bool>>(NodeId, std::string address)>;

  // summary has the cycle's start time, and receives the warnings.
  CycleNodes(meta::NodeContext context, const GcOptions& options, GcSummary& summary);

  const StoreAddresses& get_addresses() const { return addresses_; }
  bool is_lost(NodeId id) const;
  // An upper bound for an undisturbed cycle of summary's reference_count.
  Duration estimate_max_duration() const;
  // True if the cycle no longer waits for a node that has made no progress since failure_time.
  bool has_timed_out(NodeId id, MonotonicTime failure_time) const;
  // The node keeps its garbage until a later cycle.
  void exclude_node(NodeId id, const Status& cause);
  // Repeats step on all nodes at once, also through transient errors, until each is done or
  // excluded. Returns kAborted if the cycle has ended.
  Task<Status> run_on_nodes(Step step);
  // Like run_on_nodes, but waits for a failed node for as long as one that has not failed works.
  Task<Status> run_on_returning_nodes(Step step);

 private:
  Task<Status> run_on_node(const Step& step, NodeId id);

  meta::NodeContext context_;
  const GcOptions& options_;
  GcSummary& summary_;
  StoreAddresses addresses_;
  MonotonicTime start_time_;
  // While one of these works, no node is excluded for a timeout.
  std::set<NodeId> unfailed_ids_;
};

}  // namespace varve::gc
