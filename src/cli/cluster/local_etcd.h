#pragma once

#include "cli/cluster/etcd_config.h"
#include "cli/cluster/local_process.h"

namespace varve::cli {

// The members of a local cluster whose ports start at base_port.
std::vector<EtcdMember> list_local_etcd_members(uint32_t base_port);

// Runs the five etcd members of a local cluster.
class LocalEtcd {
 public:
  explicit LocalEtcd(const node::ClusterConfig& config);

  std::vector<LocalProcess>& get_processes() { return processes_; }
  // Starts the members that are not running. One that has lost its data rejoins as a new member,
  // because under its old identity it could vote against what it has acknowledged.
  Task<Status> start_stopped_members();
  // Starts all members as a new etcd cluster without keys. Their former data is renamed.
  // Precondition: none is running.
  Task<Status> start_empty_members();
  bool has_node_data() const;
  // False also if etcd does not respond.
  Task<bool> lacks_cluster_keys();

 private:
  node::Path get_directory(size_t member_index) const;
  bool has_data(size_t member_index) const;
  Task<Status> start_member(size_t member_index, std::vector<EtcdMember> members, bool is_joining);
  Task<Status> start_initial_members(std::vector<size_t> member_indexes);
  Task<Status> replace_members(std::vector<size_t> member_indexes);
  Task<Result<std::string>> run_etcdctl(ProgramArguments arguments);

  const node::ClusterConfig& config_;
  std::string token_;
  std::vector<EtcdMember> members_;
  std::vector<LocalProcess> processes_;
};

}  // namespace varve::cli
