#pragma once

#include "control/admin.pb.h"
#include "control/revocation_notices.h"
#include "exports/grant_checker.h"
#include "meta/cluster/node_context.h"
#include "runtime/task_group.h"

namespace varve::control {

// Asks a random other server for all grants.
Task<Result<std::vector<admin::Grant>>> list_grants_on_peer(meta::NodeContext context);

// Checks the grants in etcd for one server thread. One watch and one poll serve all of its open
// connections. While etcd does not respond, it learns of revocations from other nodes.
// Thread: the event loop of meta; the constructor starts no task, and may run on another.
class EtcdGrantChecker final : public exports::GrantChecker {
 public:
  using PeerReader = std::function<Task<Result<std::vector<admin::Grant>>>()>;

  EtcdGrantChecker(meta::MetaStore& meta, PeerReader read_from_peer, RevocationNotices& notices)
      : meta_(meta), read_from_peer_(std::move(read_from_peer)), notices_(notices) {}

  Task<Result<DiskId>> find_granted_disk(std::string client_name, std::string disk_name) override;
  Task<Result<bool>> is_granted(std::string client_name, DiskId disk_id) override;
  Task<Result<std::vector<std::string>>> list_granted_names(std::string client_name) override;
  Task<> wait_until_revoked(std::string client_name, DiskId disk_id) override;

 private:
  struct WatchedGrant : ListHook {
    std::string key;
    bool may_be_revoked = true;
    bool precedes_peer_read = false;
    bool is_absent_on_peer = false;
    Condition has_changed;
  };

  Task<> watch_grants();
  Task<> poll_revocations();
  void apply_notices();
  Task<> check_grants_on_peer();
  // Returns the revision at which it has read the watched grants.
  Task<Result<meta::Revision>> notify_absent_grants();

  meta::MetaStore& meta_;
  PeerReader read_from_peer_;
  RevocationNotices& notices_;
  IntrusiveList<WatchedGrant> watched_grants_;
  TaskGroup watch_task_;
  TaskGroup poll_task_;
};

}  // namespace varve::control
