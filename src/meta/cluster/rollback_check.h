#pragma once

#include <map>

#include "meta/cluster/etcd_session.h"
#include "meta/cluster/progress_report.pb.h"
#include "meta/recovery_count.h"
#include "rpc/rpc_server.h"

namespace varve::meta {

// Served on NodeRecord::control_address, from before the node uses etcd.
inline constexpr rpc::Method exchange_progress_method{0x0110};

// Keeps a node from using an etcd that has lost changes, as after the restore of a snapshot.
// The RevisionFloor makes every request fail on an etcd that lacks what this process knows. This
// class adds what the node's earlier processes and its peers know, and names the cause.
// Invariant: nodes exchange their EtcdProgress, never a verdict, and each compares that with the
// etcd that it reaches. So all refusals end by themselves once etcd has its newest data again.
// Thread: the control loop. Destroy the RpcServer first.
class RollbackCheck {
 public:
  struct Services {
    Runtime& runtime;
    RevisionFloor& floor;
    EtcdSession& session;
    rpc::RpcServer& server;
    const rpc::TlsContext* tls = nullptr;
    std::string cluster_id;
    RecoveryCount recovery_count{};
    // Creates a MetaStore that does not belong to session.
    std::function<std::unique_ptr<MetaStore>()> create_store;
  };

  // directories are the node's data directories.
  RollbackCheck(NodeId node_id, Services services, std::vector<std::string> directories);

  // Raises the floor to the progress of the node's earlier processes. Call it first.
  Task<> load_saved_progress();
  // Returns once etcd has the progress of this node and of every peer that responds. The stores of
  // the session wait until then.
  Task<> wait_until_etcd_is_accepted();
  // Saves the progress, and reports a rollback to the session and the peers. Returns kAborted if
  // only a peer has noticed one: this process may have acted on the older state, and must restart.
  Task<Status> watch_for_rollback();

 private:
  using ProgressByNode = std::map<NodeId, EtcdProgress>;
  struct Verdict {
    Status refusal;
    bool passes_floor = false;  // The stores of the session can use this etcd.
  };

  // Compares etcd with the floor and unverified_progress_, and sets the refusal of the session.
  Task<Result<Verdict>> check_etcd();
  // Raises the floor to the revision of a member that has the revisions of all peers, if one
  // responds. A node without saved progress then passes over a minority of older members.
  Task<> raise_floor_to_newer_member();
  // Fails if etcd does not list the peers. Peers that do not respond are skipped.
  Task<Status> exchange_progress();
  Task<Result<ProgressReport>> handle_exchange(ProgressReport report);
  // A recovery may have undone changes that were not journaled, such as the start of a node.
  bool precedes_recovery(Revision revision) const;
  void add_report(const ProgressReport& report);
  ProgressReport create_report() const;

  const NodeId node_id_;
  const Services services_;
  const std::vector<std::string> directories_;
  const std::unique_ptr<MetaStore> floored_store_;
  const std::unique_ptr<MetaStore> unfloored_store_;
  ProgressByNode unverified_progress_;  // The latest report of each peer, until etcd has it.
};

}  // namespace varve::meta
