#pragma once

#include <set>

#include "meta/cluster/etcd_session.h"
#include "meta/cluster/membership.h"
#include "meta/journal/journal_protocol.h"
#include "rpc/rpc_client.h"

namespace varve::meta {

// Returns the nodes that are not removed, in the order in which they become holders: those that
// are up first, and spread over the failure domains.
std::vector<const NodeRecord*> rank_holders(const std::map<NodeId, NodeRecord>& nodes);

// Asks the holders whether they have synced the revisions that this process waits for. All waits
// share one request per holder. Thread: the control loop, except for wait_until_journaled.
class JournalClient final : public JournalGate {
 public:
  struct Services {
    Runtime& runtime;
    Membership& membership;
    rpc::RpcServer& server;  // Of this node's JournalHolder.
    const rpc::TlsContext* tls = nullptr;
    std::string cluster_id;
  };

  JournalClient(const NodeRecord& own_record, RecoveryCount recovery_count, Services services);

  Task<Status> wait_until_journaled(Revision revision) override;
  // Why waits have recently failed, or OK.
  Status get_fault() const;

 private:
  struct Holder {
    std::string failure_domain;
    Revision synced_revision{};
    size_t node_count = 0;
    bool is_selected = false;
    bool has_request = false;
    int miss_count = 0;  // Consecutive responses below the requested revision.
    Status error;        // Of the last request.

    bool is_late() const { return miss_count > 1 || !error.ok(); }
  };

  Task<Status> wait_on_control_loop(Revision revision);
  void send_requests();
  Task<> request_sync(NodeId id, std::string address, Revision revision);
  void advance_journaled_revision();
  Status describe_timeout(Revision revision) const;

  const NodeId node_id_;
  const RecoveryCount recovery_count_;
  Runtime& runtime_;
  Membership& membership_;
  // It states no incarnation, since it is used from before the node has one.
  rpc::RpcClient rpc_;
  std::atomic<Revision> journaled_revision_{};
  std::multiset<Revision> awaited_revisions_;
  std::map<NodeId, Holder> holders_;
  Status fault_;
  MonotonicTime fault_time_;
  Condition has_advanced_;
  TaskGroup tasks_;
};

}  // namespace varve::meta
