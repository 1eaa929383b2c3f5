#pragma once

#include "exports/grant_checker.h"
#include "meta/meta_store.h"
#include "runtime/task_group.h"

namespace varve::control {

// Checks the grants in etcd for one server thread. One watch serves all of its open connections.
// Thread: the event loop of meta; the constructor starts no task, and may run on another.
class EtcdGrantChecker final : public exports::GrantChecker {
 public:
  explicit EtcdGrantChecker(meta::MetaStore& meta) : meta_(meta) {}

  Task<Result<DiskId>> find_granted_disk(std::string client_name, std::string disk_name) override;
  Task<Result<bool>> is_granted(std::string client_name, DiskId disk_id) override;
  Task<Result<std::vector<std::string>>> list_granted_names(std::string client_name) override;
  Task<> wait_until_revoked(std::string client_name, DiskId disk_id) override;

 private:
  struct WatchedGrant : ListHook {
    std::string key;
    bool may_be_revoked = true;
    Condition has_changed;
  };

  Task<> watch_grants();
  // Returns the revision at which it has read the watched grants.
  Task<Result<meta::Revision>> notify_absent_grants();

  meta::MetaStore& meta_;
  IntrusiveList<WatchedGrant> watched_grants_;
  TaskGroup tasks_;
};

}  // namespace varve::control
