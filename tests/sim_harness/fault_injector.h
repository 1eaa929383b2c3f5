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
  using Fault = Task<> (FaultInjector::*)(simulator::Host& host);
  struct FaultType {
    const char* name;
    Fault inject;
    bool loses_node = false;
    bool prefers_owner = false;
  };

  void draw_background_faults();
  Task<> inject_faults();
  // Returns a host whose stream is not idle, if there is one.
  simulator::Host& draw_owner();
  bool can_inject(const FaultType& type, const simulator::Host& host) const;
  Task<> inject_fault(FaultType type, simulator::Host& host);
  Task<> track_repair();
  Task<Status> verify_repair();
  bool is_registered(const simulator::Host& host) const;
  Task<> apply_until_acknowledged(simulator::Host& host, admin::Change change);
  Task<> wait_for_fault_duration();
  Task<> block_links(std::vector<simulator::LinkFilter> filters);
  std::vector<simulator::LinkFilter> list_peer_links(const simulator::Host& host);
  Task<> limit_capacities(uint64_t min_percent, uint64_t max_percent, Duration min_duration);
  void end_process(simulator::Host& host);

  Task<> kill_node(simulator::Host& host);
  Task<> kill_at_bound(simulator::Host& host);
  Task<> cut_power(simulator::Host& host);
  Task<> cut_all_power(simulator::Host& host);
  Task<> pause_node(simulator::Host& host);
  Task<> pause_loop(simulator::Host& host);
  Task<> isolate_node(simulator::Host& host);
  Task<> isolate_from_peers(simulator::Host& host);
  Task<> block_one_way(simulator::Host& host);
  Task<> drop_large_packets(simulator::Host& host);
  Task<> block_port(simulator::Host& host);
  Task<> slow_down_network(simulator::Host& host);
  Task<> reset_connections(simulator::Host& host);
  Task<> slow_down_disk(simulator::Host& host);
  Task<> fill_disk(simulator::Host& host);
  Task<> fill_all_disks(simulator::Host& host);
  Task<> fill_to_60_percent(simulator::Host& host);
  Task<> step_clock(simulator::Host& host);
  Task<> stop_clock(simulator::Host& host);
  Task<> stop_etcd(simulator::Host& host);
  Task<> lose_etcd(simulator::Host& host);
  Task<> stall_change_streams(simulator::Host& host);
  Task<> drain_node(simulator::Host& host);
  Task<> replace_node(simulator::Host& host);
  Task<> wipe_disk(simulator::Host& host);
  Task<> roll_back_disk(simulator::Host& host);
  Task<> roll_back_disk_briefly(simulator::Host& host);
  Task<> lose_store_file(simulator::Host& host);
  Task<> flip_bits(simulator::Host& host);
  Task<> fail_disk(simulator::Host& host);

  NodeCluster& cluster_;
  simulator::Random& random_;
  std::vector<FaultType> fault_types_;
  size_t fault_count_ = 0;
  bool has_unscrubbed_corruption_ = false;
  bool is_etcd_lost_ = false;
  size_t active_replacement_count_ = 0;
  std::set<std::string> faulty_hosts_;
  std::set<std::string> lost_hosts_;
  size_t active_loss_count_ = 0;
  size_t total_loss_count_ = 0;
  TaskGroup active_faults_;
  TaskGroup tasks_;
};

}  // namespace varve
