#pragma once

#include <set>

#include "sim_harness/node_cluster.h"

namespace varve {

// Injects a subset of the faults, drawn from the seed, at a rate drawn from the seed. Any number of
// nodes may be stopped or cut off at once, but at most two are lost (wiped, rolled back, corrupted
// or failing) until the cluster has reported that it is repaired.
class FaultInjector {
 public:
  explicit FaultInjector(NodeCluster& cluster);

  // Stops injecting, and returns when every fault has ended.
  Task<Status> stop();
  size_t get_fault_count() const { return fault_count_; }
  bool has_unscrubbed_corruption() const { return has_unscrubbed_corruption_; }

 private:
  // Each returns when its fault has ended.
  using Fault = Task<> (FaultInjector::*)(Host& host);
  struct FaultType {
    const char* name;
    Fault inject;
    bool loses_node = false;
  };

  void draw_background_faults();
  Task<> inject_faults();
  bool can_inject(const FaultType& type, const Host& host) const;
  Task<> inject_fault(FaultType type, Host& host);
  Task<> track_repair();
  Task<Status> verify_repair();
  bool is_registered(const Host& host) const;
  Task<> apply_until_acknowledged(Host& host, admin::Change change);
  Task<> wait_for_fault_duration();
  Task<> block_links(std::vector<LinkFilter> filters);
  void end_process(Host& host);

  Task<> kill_node(Host& host);
  Task<> cut_power(Host& host);
  Task<> cut_all_power(Host& host);
  Task<> pause_node(Host& host);
  Task<> pause_loop(Host& host);
  Task<> isolate_node(Host& host);
  Task<> isolate_from_peers(Host& host);
  Task<> block_one_way(Host& host);
  Task<> reset_connections(Host& host);
  Task<> slow_down_disk(Host& host);
  Task<> fill_disk(Host& host);
  Task<> step_clock(Host& host);
  Task<> stop_etcd(Host& host);
  Task<> drain_node(Host& host);
  Task<> replace_node(Host& host);
  Task<> wipe_disk(Host& host);
  Task<> roll_back_disk(Host& host);
  Task<> flip_bits(Host& host);
  Task<> fail_disk(Host& host);

  NodeCluster& cluster_;
  Random& random_;
  std::vector<FaultType> fault_types_;
  size_t fault_count_ = 0;
  bool has_unscrubbed_corruption_ = false;
  std::set<std::string> faulty_hosts_;
  std::set<std::string> lost_hosts_;
  size_t active_loss_count_ = 0;
  size_t total_loss_count_ = 0;
  TaskGroup active_faults_;
  TaskGroup tasks_;
};

}  // namespace varve
