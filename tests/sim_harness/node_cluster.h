#pragma once

#include "control/admin_client.h"
#include "node/node_options.h"
#include "simulator/simulator.h"

namespace varve {

// Five to 13 hosts that each run a real Node with all roles, and a driver with a gateway and an
// admin client. Sizes, timeouts and thread counts are small and drawn from the seed. A Node that
// fails is restarted, as by a service manager.
class NodeCluster : public simulator::Simulator {
 public:
  explicit NodeCluster(uint64_t seed, std::optional<store::BlockLayout> layout = {});
  // node_count nodes with the default timeouts, at the current cluster version. A nonzero
  // store_capacity_bytes bounds the store of each.
  NodeCluster(uint64_t seed, size_t node_count, std::optional<store::BlockLayout> layout = {},
              uint64_t store_capacity_bytes = 0);
  ~NodeCluster();

  size_t get_node_count() const { return node_hosts_.size(); }
  simulator::Host& get_host(size_t node_index) { return *node_hosts_[node_index]; }
  simulator::Host& draw_host() { return *get_random().draw_element(node_hosts_); }
  const node::NodeOptions& get_options() const { return options_; }
  control::AdminClient& get_admin() { return *admin_; }
  std::string draw_nbd_address(bool uses_gateway);
  // Whether lost_after is so short that a node can count as lost because it was unresponsive.
  bool is_unresponsive_node_lost() const;

  uint32_t get_node_id(const simulator::Host& host) const { return node_ids_.at(&host); }
  // The host's next process joins as a new node.
  void assign_new_node_id(const simulator::Host& host) { node_ids_[&host] = ++last_node_id_; }
  void start_node_if_stopped(simulator::Host& host);
  // The next process of host gets handover.
  void set_log_handover(const simulator::Host& host, log::LogHandover handover) {
    log_handovers_[&host] = handover;
  }
  // The function changes the options and the environment of each process that starts later.
  using NodeConfigurator =
      std::function<void(simulator::Host&, node::NodeOptions&, node::NodeEnvironment&)>;
  void set_node_configurator(NodeConfigurator configure) { configure_node_ = std::move(configure); }
  void restart_all_nodes();
  // Fails, with the reasons, unless the health is "ok".
  Task<Status> check_health();
  Task<Status> scrub();
  Task<Status> apply_change(admin::Change change);
  // Like `varve cluster recover`, through host. A refusal is kFailedPrecondition.
  Task<Result<meta::RecoverResponse>> recover_etcd(simulator::Host& host, bool is_confirmed = true,
                                                   bool is_forced = false);
  // The next processes of host reach only an etcd that knows of no recovery.
  void hide_recoveries(const simulator::Host& host) { hosts_of_former_etcd_.insert(&host); }

 private:
  void start_cluster(size_t node_count, bool starts_before_upgrade);

  node::NodeOptions options_;
  std::vector<simulator::Host*> node_hosts_;
  std::map<const simulator::Host*, uint32_t> node_ids_;
  std::set<const simulator::Host*> hosts_of_former_etcd_;
  std::map<const simulator::Host*, log::LogHandover> log_handovers_;
  NodeConfigurator configure_node_;
  uint32_t last_node_id_ = 0;
  std::string gateway_address_;
  control::AdminClient* admin_;
};

}  // namespace varve
